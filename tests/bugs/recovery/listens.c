/* In the last rank one thread waits for a message while another prints. That one is slow for as long as the file
 * of the given name exists, for which it looks without libc, so that only a replay need be. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *wait_for_message(void *unused) {
    int got;
    MPI_Recv(&got, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

int main(int argc, char **argv) {
    int level, rank, size;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (rank != size - 1)
        MPI_Barrier(MPI_COMM_WORLD);
    pthread_t listener;
    pthread_create(&listener, NULL, wait_for_message, NULL);
    for (int step = 1;; step++) {
        do
            usleep(20000);
        while (exists(argv[1]));
        printf("step %d\n", step);
        fflush(stdout);
    }
}
