/* Rank 2 crashes at the same point every time. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv)
{
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) {
        fprintf(stderr, "the sea is too deep\n");
        if (argc > 1 && !strcmp(argv[1], "raise")) raise(SIGTERM);
        if (argc > 1 && !strcmp(argv[1], "kill")) kill(getpid(), SIGKILL);
        *(volatile int *)NULL = rank;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
