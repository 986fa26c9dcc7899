/* A thread of rank 1 writes many small records, while the main thread waits for a message and then writes to its log. */
#include <fcntl.h>
#include <pthread.h>
#include "steps.h"

static void *write_records(void *unused) {
    int file = open("records", O_WRONLY | O_CREAT, 0644);
    char text[8];
    for (int record = 0; record < 1000 && write(file, text, sprintf(text, "%d\n", record)) > 0; record++) usleep(2000);
    close(file);
    return unused;
}

int main(int argc, char **argv) {
    int rank, provided;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        while (access("hold", F_OK) == 0) usleep(10000);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else {
        int log = open("log", O_WRONLY | O_CREAT, 0644);
        pthread_create(&thread, NULL, write_records, NULL);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        usleep(400000);
        dprintf(log, "received\n");
        pthread_join(thread, NULL);
        close(log);
    }
    MPI_Finalize();
}
