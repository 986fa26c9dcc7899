/* Rank 0 asks how many lines, and every rank then prints so many on stdout and on stderr, each in two writes. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, lines = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        printf("how many? ");
        fflush(stdout);
        if (scanf("%d", &lines) != 1) MPI_Abort(MPI_COMM_WORLD, 2);
        printf("\n");
    }
    MPI_Bcast(&lines, 1, MPI_INT, 0, MPI_COMM_WORLD);
    for (int line = 0; line < 2 * lines; line++) {
        FILE *to = line < lines ? stdout : stderr;
        fprintf(to, "%d %d ", rank, line % lines);
        fflush(to);
        fprintf(to, "%0999d\n", 0);
    }
    MPI_Finalize();
    return 0;
}
