/* Rank 1 broadcasts its clock until the file `hold` is gone. Both ranks must end with the same sum. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank;
    double sum = 0, sums[2];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0;; step++) {
        double time = rank == 1 && access("hold", F_OK) == 0 ? 1 + MPI_Wtime() : 0;
        MPI_Bcast(&time, 1, MPI_DOUBLE, 1, MPI_COMM_WORLD);
        if (time == 0) break;
        sum += time;
        if (step == 5 && rank == 0) puts("holding");
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(10000);
    }
    MPI_Gather(&sum, 1, MPI_DOUBLE, sums, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    if (rank == 0) puts(sums[0] == sums[1] ? "equal" : "unequal");
    MPI_Finalize();
}
