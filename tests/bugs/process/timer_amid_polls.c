/* Rank 1 polls for a message and prints the time. Before that it calls the same timer only if there is a file named `late`, which it
 * learns in a way that does not replay. It ends once there is one named `enough`. With an argument it also prints a time from
 * another place in between. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *help(void *unused) { return unused; }

__attribute__((noinline)) static double timer(double began) { return MPI_Wtime() - began; }

int main(int argc, char **argv) {
    int rank, provided;
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) {
        pthread_create(&helper, NULL, help, NULL), pthread_join(helper, NULL);
        double began = MPI_Wtime();
        if (exists("late")) timer(began);
        double between = argc > 1 ? MPI_Wtime() - began : 0;
        for (int arrived = 0; !arrived; usleep(1000)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
        printf("time %.9f %.9f\n", between, timer(began)), fflush(stdout);
        while (!exists("enough")) usleep(10000);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
