// A chain of ranks posts its receives, meets at a barrier, works for 40 ms, sends and waits. Each also listens for a stop.
// With an argument, the requests are made in one variable and copied, as into a std::vector.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static MPI_Request made;

static void post(int *into, int from, int tag, MPI_Request *kept, int copies) {
    MPI_Irecv(into, 1, MPI_INT, from, tag, MPI_COMM_WORLD, copies ? &made : kept);
    if (copies) *kept = made;
}

int main(int argc, char **argv) {
    int rank, size, stop, halo, has_stop;
    MPI_Request listener, request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    post(&stop, MPI_ANY_SOURCE, 9, &listener, argc > 1);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    for (int step = 0; step < 25; step++) {
        MPI_Test(&listener, &has_stop, MPI_STATUS_IGNORE);
        post(&halo, rank ? rank - 1 : MPI_PROC_NULL, 0, &request, argc > 1);
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(40000);
        MPI_Send(&step, 1, MPI_INT, rank + 1 < size ? rank + 1 : MPI_PROC_NULL, 0, MPI_COMM_WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    MPI_Cancel(&listener);
    MPI_Wait(&listener, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%.2f\n", MPI_Wtime() - began);
    MPI_Finalize();
}
