/* Every rank polls for a second, reading the clock in each turn. Rank 0 prints the most readings that one could tell apart. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv)
{
    int rank, found, ticks = 0, most;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (double start = MPI_Wtime(), last = start, now; last < start + 1; last = now) {
        MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        now = MPI_Wtime();
        ticks += now != last;
    }
    MPI_Reduce(&ticks, &most, 1, MPI_INT, MPI_MAX, 0, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%d\n", most);
    MPI_Finalize();
    return 0;
}
