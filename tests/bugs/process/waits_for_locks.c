/* Two ranks wait for each other's record locks, and then rank 1 waits for rank 0's until its alarm rings. */
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include "steps.h"

static volatile int rings;
static void ring(int signal) { rings++; }

static int set(int file, int type, long start) {
    return fcntl(file, F_SETLKW, &(struct flock){.l_type = type, .l_start = start, .l_len = 1}) ? errno : 0;
}

int main(int argc, char **argv) {
    int rank, deadlocks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open("locked", O_RDWR | O_CREAT, 0644);
    set(file, F_WRLCK, rank);
    MPI_Barrier(MPI_COMM_WORLD);
    int is_deadlock = set(file, F_WRLCK, 1 - rank) == EDEADLK;
    set(file, F_UNLCK, 0), set(file, F_UNLCK, 1);
    MPI_Allreduce(&is_deadlock, &deadlocks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) set(file, F_WRLCK, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL);
    int is_interrupted = rank == 1 && !alarm(1) && set(file, F_WRLCK, 0) == EINTR;
    hold();
    if (rank == 1) printf("%d %d %d\n", deadlocks, is_interrupted, rings);
    MPI_Finalize();
}
