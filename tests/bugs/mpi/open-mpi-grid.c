/* Prints the grids that MPI_Dims_create chooses. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int at = 1; at < argc; at++) {
        int lengths[2] = {0, 0};
        MPI_Dims_create(atoi(argv[at]), 2, lengths);
        printf("%dx%d\n", lengths[0], lengths[1]);
    }
    MPI_Finalize();
}
