/* argv[1] steps of a halo around a ring and a sum, each after argv[2] microseconds. With argv[3], it times each halo. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv)
{
    int rank, size, value = 1, below, above;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int step = 0, up = (rank + 1) % size, down = (rank + size - 1) % size; step < atoi(argv[1]); step++) {
        usleep((useconds_t)atoi(argv[2]));
        if (argc > 3)
            MPI_Wtime();
        MPI_Sendrecv(&value, 1, MPI_INT, up, 0, &below, 1, MPI_INT, down, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Sendrecv(&value, 1, MPI_INT, down, 1, &above, 1, MPI_INT, up, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        value = (below + above + rank) % 1000;
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0 && step == 0)
            puts("started"), fflush(stdout);
    }
    return MPI_Finalize();
}
