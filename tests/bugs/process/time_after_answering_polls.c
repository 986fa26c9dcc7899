/* Rank 1 polls for a synchronous send unless there is a file named `late`, which it learns in a way that does not replay.
 * It prints the time, and waits for a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *help(void *unused) { return unused; }

int main(int argc, char **argv) {
    int rank, provided, arrived = 0;
    pthread_t helper;
    MPI_Request request;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) MPI_Ssend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) {
        pthread_create(&helper, NULL, help, NULL), pthread_join(helper, NULL);
        MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
        double began = MPI_Wtime();
        for (; !arrived && !exists("late"); usleep(300000)) MPI_Test(&request, &arrived, MPI_STATUS_IGNORE);
        printf("time %.9f\n", MPI_Wtime() - began), fflush(stdout);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        while (!exists("enough")) usleep(10000);
    }
    MPI_Finalize();
}
