/* argv[1] steps, in which each rank computes for half a millisecond and exchanges with those argv[2] ranks away. */
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char **argv)
{
    int rank, size, away = atoi(argv[2]), got[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int peers[2] = {(rank + away) % size, (rank + size - away) % size};
    for (int step = 0; step < atoi(argv[1]); step++) {
        volatile double sum = 0;
        for (int i = 0; i < 100000; i++)
            sum = sum * 0.5 + 1;
        MPI_Request requests[4];
        for (int side = 0; side < 2; side++) {
            MPI_Irecv(got + side, 1, MPI_INT, peers[side], 0, MPI_COMM_WORLD, requests + side);
            MPI_Isend(&step, 1, MPI_INT, peers[side], 0, MPI_COMM_WORLD, requests + 2 + side);
        }
        MPI_Status statuses[4];
        MPI_Waitall(4, requests, statuses);
        if (got[0] != step || got[1] != step)
            MPI_Abort(MPI_COMM_WORLD, 1);
    }
    return MPI_Finalize();
}
