/* Two threads that do not use MPI fill a half each of one file. Scheduling decides their order, but not the file's bytes. */
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>

#include "../../programs/unrecorded.h"
#include "steps.h"

enum { HALF = 200 };
static int file;

static void *fill(void *half) {
    for (long at = 0; at < HALF; at++) {
        usleep(unrecorded_time() % 1000);
        if (pwrite(file, half ? "b" : "a", 1, (half ? HALF : 0) + at) != 1) abort();
    }
    return NULL;
}

int main(int argc, char **argv) {
    int rank, provided;
    pthread_t threads[2];
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) {
        file = open("halves", O_WRONLY | O_CREAT, 0644);
        for (long half = 0; half < 2; half++) pthread_create(&threads[half], NULL, fill, (void *)half);
        for (int half = 0; half < 2; half++) pthread_join(threads[half], NULL);
        close(file);
    }
    hold();
    MPI_Finalize();
}
