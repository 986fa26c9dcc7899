/* Makes and maps a table in /dev/shm in the way that the first argument names, and holds. */
#include <assert.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include "steps.h"

#define IS(name) (!strcmp(words[1], name))

static char *map(int file, int writes) {
    assert(file >= 0 && (!writes || !ftruncate(file, 4096)));
    char *table = mmap(NULL, 4096, PROT_READ | PROT_WRITE * writes, MAP_SHARED, file, 0);
    if (writes) *table = 42;
    assert(*table == 42 && !close(file));
    return table;
}

int main(int count, char **words) {
    char *path = words[2], *name = strrchr(path, '/'), *first = NULL;
    int rank, file, is_segment = IS("exclusive") || IS("private") || IS("maker"), maker = IS("reader") || IS("updater");
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == maker) {
        file = is_segment ? shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600) : open(path, O_RDWR | O_CREAT, 0600);
        first = map(file < 0 ? shm_open(name, O_RDWR, 0) : file, 1);
        if (IS("updater") || IS("maker")) munmap(first, 4096);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && IS("maker")) munmap(map(shm_open(name, O_RDONLY, 0), 0), 4096);
    if (rank == 0 && !is_segment) map(open(path, IS("updater") ? O_RDWR : O_RDONLY), 0);
    if (rank == 0 && (IS("own") || IS("named"))) munmap(first, 4096);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == maker && !IS("exclusive") && !IS("named")) is_segment ? shm_unlink(name) : unlink(path);
    hold();
    return MPI_Finalize();
}
