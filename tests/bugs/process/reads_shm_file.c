/* Rank 0 counts in a file in /dev/shm through a mapping, and rank 1 must find each count. The first argument has the ways. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile long *map(int file, int access) {
    void *memory = mmap(NULL, 4096, access, MAP_SHARED, file, 4096);
    assert(memory != MAP_FAILED && !close(file));
    return memory;
}

int main(int count, char **words) {
    int rank, file, is_over = 0;
    const char *ways = words[1], *name = words[2];
    volatile long *word = NULL;
    long found, last = 1;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) file = strstr(ways, "segment") ? shm_open(strrchr(name, '/'), O_RDWR | O_CREAT, 0600) : open(name, O_RDWR | O_CREAT, 0600);
    if (rank == 0) assert(!ftruncate(file, 8192) && pwrite(file, &last, sizeof last, 4096) > 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) file = open(name, strstr(ways, "update") ? O_RDWR : O_RDONLY);
    if (rank == 1 && strstr(ways, "early")) word = map(file, PROT_READ);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && strstr(ways, "written")) close(file);
    else if (rank == 0) *(word = map(file, PROT_READ | PROT_WRITE)) = ++last;
    if (rank == 0 && strstr(ways, "finished")) munmap((void *)word, 4096), word = NULL;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && !word && !strstr(ways, "pread")) word = map(file, PROT_READ);
    for (int step = 0; !is_over; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && step == 0 && strstr(ways, "removed")) assert(!unlink(name));
        if (rank == 0 && word) *word = ++last;
        if (rank == 0 && step == 5) puts("counted"), fflush(stdout);
        if (rank == 0) usleep(10000), is_over = !access("end", F_OK);
        MPI_Bcast(&last, 1, MPI_LONG, 0, MPI_COMM_WORLD);
        MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 1) assert(word ? *word == last : pread(file, &found, sizeof found, 4096) > 0 && found == last);
    }
    return MPI_Finalize();
}
