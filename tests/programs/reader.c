/* Reads a number from `input`, and prints its multiples. Once rank 0's machine has /dev/shm/write, it opens `output`,
   and goes on until there is a file `stop`. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, factor, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *input = fopen("input", "r"), *output = NULL;
    if (!input || fscanf(input, "%d", &factor) != 1 || fclose(input)) MPI_Abort(MPI_COMM_WORLD, 3);
    for (int step = 1; !done; step++) {
        if (rank == 0) {
            printf("%d\n", factor * step), fflush(stdout);
            if (!output && access("/dev/shm/write", F_OK) == 0) output = fopen("output", "w");
            done = output && access("stop", F_OK) == 0;
        }
        usleep(200000);
        MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (output && (fputs("done\n", output) < 0 || fclose(output))) MPI_Abort(MPI_COMM_WORLD, 3);
    return MPI_Finalize();
}
