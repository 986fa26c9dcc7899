/* A ring whose last rank waits for a message that nobody sends, once the file of the given name exists. It looks for that
 * without libc, so to a replay it is like a determinant that a disk has lost. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank, size, got;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int step = 1;; step++) {
        int next = (rank + 1) % size, previous = (rank + size - 1) % size;
        if (rank == size - 1 && exists(argv[1]))
            MPI_Recv(&got, 1, MPI_INT, previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Sendrecv(&step, 1, MPI_INT, next, 0, &got, 1, MPI_INT, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0)
            printf("step %d\n", step);
        usleep(20000);
    }
}
