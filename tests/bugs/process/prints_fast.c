/* Rank 0 prints 1 MB a second for good, and the others write a file now and then. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (FILE *out = rank ? fopen("progress", "w") : stdout;; MPI_Barrier(MPI_COMM_SELF)) {
        fprintf(out, "%9999d\n", rank);
        fflush(out);
        usleep(rank ? 500000 : 10000);
    }
}
