/* Every rank prints each step and appends it to a file of its own, until a file named `stop` appears. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, stop = 0;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    for (int step = 0; !stop; step++) {
        printf("rank %d step %d\n", rank, step);
        fflush(stdout);
        fprintf(log, "rank %d step %d\n", rank, step);
        fflush(log);
        if (rank == 0) {
            usleep(2000);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    fclose(log);
    MPI_Finalize();
    return 0;
}
