/* A pool of two threads writes and reads back each step's pieces, whichever is free, while the main thread keeps a log. */
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

#include "../../programs/unrecorded.h"
#include "steps.h"

enum { STEPS = 40, PIECES = 2 };
static int rank, provided;
static sem_t posted, done;
static atomic_long next, sum;

static void *work(void *unused) {
    for (char name[32];;) {
        sem_wait(&posted);
        long piece = next++, back;
        int size;
        if (provided == MPI_THREAD_MULTIPLE) MPI_Comm_size(MPI_COMM_WORLD, &size);
        snprintf(name, sizeof name, "piece.%d.%ld", rank, piece % PIECES);
        usleep(unrecorded_time() % 1000);
        int file = open(name, O_RDWR | O_CREAT, 0644);
        if (write(file, &piece, sizeof piece) != sizeof piece || pread(file, &back, sizeof back, 0) != sizeof back) abort();
        close(file);
        sum += back;
        sem_post(&done);
    }
    return unused;
}

int main(int argc, char **argv) {
    char name[32];
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, atoi(argv[1]) ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "log.%d", rank);
    int log = open(name, O_WRONLY | O_CREAT, 0644);
    sem_init(&posted, 0, 0), sem_init(&done, 0, 0);
    for (int worker = 0; worker < 2; worker++) pthread_create(&thread, NULL, work, NULL);
    for (int step = 0; step < STEPS; step++) {
        for (int piece = 0; piece < PIECES; piece++) sem_post(&posted);
        for (int line = 0; line < 4; line++) dprintf(log, "%d.%d\n", step, line), usleep(300);
        for (int piece = 0; piece < PIECES; piece++) sem_wait(&done);
        long own = sum, total;
        MPI_Allreduce(&own, &total, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d %ld\n", step, total), fflush(stdout);
    }
    close(log);
    hold();
    MPI_Finalize();
}
