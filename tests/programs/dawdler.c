/* Passes a hash round a ring for so many steps, and sleeps so many microseconds in each, so that cores are mostly idle. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv)
{
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    unsigned long own = rank, passed;
    for (int step = 1; step <= atoi(argv[1]); step++) {
        usleep(atoi(argv[2]));
        MPI_Sendrecv(&own, 1, MPI_UNSIGNED_LONG, (rank + 1) % size, 0, &passed, 1, MPI_UNSIGNED_LONG,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        own = own * 6364136223846793005UL + (passed ^ passed >> 29);
        if (rank == 0)
            printf("step %d: %lx\n", step, own);
    }
    return MPI_Finalize();
}
