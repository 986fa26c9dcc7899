/* Rank 1 probes, before a communicator is made, for what rank 0 sends afterwards. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, early = 0;
    MPI_Comm graph;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; rank == 1 && i < 500 && !early; i++, usleep(1000)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &early, MPI_STATUS_IGNORE);
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 0, &rank, MPI_UNWEIGHTED, 0, &rank, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &graph);
    if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) printf("%d early\n", early);
    return MPI_Finalize();
}
