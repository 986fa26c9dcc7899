/* Rank 1 flushes a file that it keeps open, and then each rank in turn has a tool read it. A filter is left to the exit. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *file = rank == 1 ? fopen("mesh.txt", "w") : NULL;
    for (int step = 1, lines; step <= 10; step++) {
        MPI_Wtime();
        if (file) fputs("point\n", file), fflush(file);
        MPI_Barrier(MPI_COMM_WORLD);
        FILE *tool = rank == step % 2 ? popen("wc -l < mesh.txt", "r") : NULL;
        if (tool && (fscanf(tool, "%d", &lines) != 1 || pclose(tool) || lines != step)) MPI_Abort(MPI_COMM_WORLD, 9);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) fputs("last\n", popen("tr a-z A-Z > filtered", "w"));
    MPI_Finalize();
}
