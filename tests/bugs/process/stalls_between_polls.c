/* Rank 1 prints how often it has polled for a message. A helper writes a file once `hold` is gone, which it learns in a way
 * that does not replay. If that is so from the start, the first thread is held up between two polls, as by a slow device. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *save(void *name) { return close(creat(name, 0644)), NULL; }

static void *save_later(void *name) {
    while (exists("hold")) usleep(1000);
    return save(name);
}

int main(int argc, char **argv) {
    int provided, rank, arrived = 0, polls = 0;
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        usleep(500000);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else {
        pthread_create(&helper, NULL, save, "first"), pthread_join(helper, NULL);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        pthread_create(&helper, NULL, save_later, "second");
        for (; !arrived; polls++, usleep(10000)) {
            MPI_Iprobe(0, 0, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
            if (polls == 1 && !exists("hold")) sleep(3);
        }
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        printf("polls %d\n", polls), fflush(stdout);
        pthread_join(helper, NULL);
    }
    MPI_Finalize();
}
