/* Rank 1 polls only if there is a file named `late`, which it learns in a way that does not replay. Rank 0's message is there by then.
 * It prints the time, and waits for a file named `enough` before it receives. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *help(void *unused) { return unused; }

int main(int argc, char **argv) {
    int rank, provided, arrived;
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) {
        pthread_create(&helper, NULL, help, NULL), pthread_join(helper, NULL);
        for (int polls = 0; polls < 500 && exists("late"); polls++, usleep(1000))
            MPI_Iprobe(0, 1, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
        printf("time %.9f\n", MPI_Wtime()), fflush(stdout);
        while (!exists("enough")) usleep(10000);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
