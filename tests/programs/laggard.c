// One rank works while the others wait for it. Once there is a file `jam`, all wait for good.

#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, order = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (order == 0) {
        if (rank == 0) usleep(100000), order = access("jam", F_OK) == 0;
        MPI_Bcast(&order, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Recv(&order, 1, MPI_INT, (rank + 1) % 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
