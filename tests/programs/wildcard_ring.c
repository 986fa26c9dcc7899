/* A token goes round the ranks for three seconds. Each takes it from any source, and does nothing else. */
#include <mpi.h>

int main(int argc, char **argv)
{
    int rank, ranks, goes_on = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (double end = MPI_Wtime() + 3; goes_on;) {
        if (rank == 0)
            goes_on = MPI_Wtime() < end;
        else
            MPI_Recv(&goes_on, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(&goes_on, 1, MPI_INT, (rank + 1) % ranks, 0, MPI_COMM_WORLD);
        if (rank == 0)
            MPI_Recv(&goes_on, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
    return 0;
}
