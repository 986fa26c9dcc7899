/* A thread opens a file under a lock, to read or write as the argument says. In the first run it gets the lock after the main
 * thread has printed under it, and in a replay before. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static atomic_int stage;

static void *open_file(void *mode) {
    fclose(fopen("data", mode));
    stage = 1;
    while (!exists("../go")) usleep(10000);
    pthread_mutex_lock(&lock);
    stage = 2;
    fclose(fopen("data", mode));
    pthread_mutex_unlock(&lock);
    return NULL;
}

int main(int argc, char **argv) {
    int level;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    pthread_create(&thread, NULL, open_file, argv[1]);
    while (stage < (exists("../go") ? 2 : 1)) usleep(10000);
    pthread_mutex_lock(&lock);
    puts("first");
    fflush(stdout);
    pthread_mutex_unlock(&lock);
    pthread_join(thread, NULL);
    puts("last");
    MPI_Finalize();
}
