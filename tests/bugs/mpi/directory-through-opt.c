/* Rank 0 writes and flushes each step's number. After a barrier rank 1 reads it by way of its argument or PWD, and counts the stale ones. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank, stale = 0;
    char path[4200];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(path, sizeof path, "%s/state", argc > 1 ? argv[1] : getenv("PWD"));
    FILE *written = rank == 0 ? fopen("state", "w") : NULL;
    for (int step = 1; step <= 200; step++) {
        if (rank == 0) rewind(written), fprintf(written, "%9d", step), fflush(written);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) {
            int found = 0;
            FILE *read = fopen(path, "r");
            if (!read) MPI_Abort(MPI_COMM_WORLD, 3);
            fscanf(read, "%d", &found), fclose(read);
            stale += found != step;
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 1) printf("%d\n", stale);
    MPI_Finalize();
}
