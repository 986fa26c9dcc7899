/* Starts a thread before MPI_Init_thread, in which one rank must wait for the other. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void *rest(void *nothing) { return pause(), nothing; }

int main(int argc, char **argv) {
    int level;
    pthread_t thread;
    pthread_create(&thread, NULL, rest, NULL);
    if (atoi(getenv("PMI_RANK"))) usleep(300000);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
