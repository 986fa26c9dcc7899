/* A second thread waits in MPI_Recv, and so takes the snapshots. The first naps again and again, until rank 0 finds a file called `gate`. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *listen_for_end(void *unused) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

int main(int argc, char **argv) {
    int level, rank;
    pthread_t listener;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) {
        pthread_create(&listener, NULL, listen_for_end, NULL);
        while (pthread_tryjoin_np(listener, NULL)) usleep(1);
        puts("complete");
    } else {
        while (access("gate", F_OK)) usleep(20000);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
