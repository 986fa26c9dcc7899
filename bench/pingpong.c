/* Prints the one-way time between ranks 0 and 1 in microseconds, for each message size. An argument is the number of
 * GiB to bounce beforehand. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static char buffer[1 << 20];

static double bounce(int rank, int bytes, int trips)
{
    double start = MPI_Wtime();
    for (int leg = 0; leg < 2 * trips; leg++)
        if (leg % 2 == rank)
            MPI_Send(buffer, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
        else
            MPI_Recv(buffer, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return (MPI_Wtime() - start) * 1e6 / (2 * trips);
}

int main(int argc, char **argv)
{
    const struct { int bytes, trips; } sizes[] = {{8, 100000}, {64 << 10, 10000}, {1 << 20, 2000}};
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    memset(buffer, 1, sizeof buffer);
    if (argc > 1)
        bounce(rank, 1 << 20, 512 * atoi(argv[1]));
    for (int i = 0; i < 3; i++) {
        bounce(rank, sizes[i].bytes, sizes[i].trips / 10);
        double microseconds = bounce(rank, sizes[i].bytes, sizes[i].trips);
        if (rank == 0)
            printf("%d %.3f\n", sizes[i].bytes, microseconds);
    }
    MPI_Finalize();
}
