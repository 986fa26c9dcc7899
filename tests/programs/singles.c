// Reads clocks and calls MPI in OpenMP's `single`, which any thread may win, and logs the times that it sends and gets.
// It runs until a file called "stop" appears.
#include <mpi.h>
#include <omp.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, level, stop = 0;
    char name[32];
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    sprintf(name, "outcomes.%d", rank);
    FILE *log = fopen(name, "w");
    for (int step = 1; !stop; step++) {
#pragma omp parallel num_threads(3)
        for (int round = 0; round < 10; round++) {
            // A different thread is early each time.
            if (omp_get_thread_num() != round % 3) usleep(2000);
#pragma omp single
            {
                double mine = omp_get_wtime(), theirs;
                MPI_Sendrecv(&mine, 1, MPI_DOUBLE, (rank + 1) % size, 0, &theirs, 1, MPI_DOUBLE,
                             (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                fprintf(log, "%a %a\n", mine, theirs);
            }
        }
        if (rank == 0) {
            printf("step %d\n", step);
            fflush(stdout);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return 0;
}
