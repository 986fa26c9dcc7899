/* Rank 1 polls until a helper is done, which may or may not take rank 0's next message. It then sends the time.
   With the argument `load`, it asks for that first, which is an outcome. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static atomic_int done;
/* A replay does not repeat that clock. */
static void *help(void *unused) { return usleep(unrecorded_time() / 64 % 2 * 5000), done = 1, unused; }

int main(int argc, char **argv) {
    int rank, provided, arrived, number;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 1500; step++) {
        double time;
        if (rank == 0) {
            MPI_Send(&step, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
            MPI_Recv(&time, 1, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            printf("step %d done\n", step), fflush(stdout);
            continue;
        }
        pthread_t helper;
        done = 0, pthread_create(&helper, NULL, help, NULL);
        while (usleep(500), !done) MPI_Iprobe(0, 1, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
        pthread_join(helper, NULL);
        if (!strcmp(argv[1], "load")) getloadavg(&time, 1);
        time = MPI_Wtime();
        MPI_Recv(&number, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(&time, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
