/* Rank 0 prints and sends an unrecorded time at each step, so that no replay is like the original. Rank 1 counts the steps in a file. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

int main(int argc, char **argv) {
    int rank, found;
    unsigned long value = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setlinebuf(stdout);
    FILE *steps = rank == 1 ? fopen("steps", "w") : NULL;
    /* Rank 2 is late for each generation, so the others go on for a while between their checkpoints and the set. */
    for (; rank == 2 && access("stop", F_OK); usleep(500000)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    for (int step = 0; value && rank < 2; step++) {
        if (rank == 0) {
            usleep(10000);
            unsigned long last = value;
            value = access("stop", F_OK) ? unrecorded_time() : 0;
            printf("%d %020lu %020lu\n", step, last, value);
            MPI_Send(&value, 1, MPI_UNSIGNED_LONG, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(&value, 1, MPI_UNSIGNED_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            fprintf(steps, "%d\n", step);
            fflush(steps);
        }
    }
    return MPI_Finalize();
}
