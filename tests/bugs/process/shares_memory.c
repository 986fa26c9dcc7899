/* Two ranks share memory that has no name any more, in the way that the first argument says, until the file `end` appears. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static sem_t *attach(int is_file, const char *name, int flags) {
    if (!is_file) return sem_open(name, flags, 0600, 0);
    int file = open(name, O_RDWR | flags, 0600);
    assert(file >= 0 && !ftruncate(file, sizeof(sem_t)));
    sem_t *shared = mmap(NULL, sizeof(sem_t), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    assert(shared != MAP_FAILED && !close(file) && (!flags || !sem_init(shared, 1, 0)));
    return shared;
}

int main(int count, char **words) {
    int rank, is_over = 0, is_file = !strcmp(words[1], "file");
    sem_t *shared = NULL;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 0; turn < 2; turn++) {
        if (rank == turn) assert(shared = attach(is_file, words[2], rank ? 0 : O_CREAT | O_EXCL));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) assert(!(is_file ? unlink : sem_unlink)(words[2]) && !close(creat("ready", 0600)));
    while (!is_over) {
        if (rank == 0) sem_post(shared), usleep(10000), is_over = !access("end", F_OK);
        MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 1) assert(!sem_trywait(shared));
    }
    return MPI_Finalize();
}
