/* A thread from before hold() ends with a robust mutex in its hands. The next to take that must be told. */
#include <errno.h>
#include <pthread.h>
#include <time.h>
#include "steps.h"

static pthread_mutex_t lock, start = PTHREAD_MUTEX_INITIALIZER;

static void *take(void *unused) { return pthread_mutex_lock(&start), pthread_mutex_lock(&lock), unused; }

int main(int argc, char **argv) {
    int provided;
    pthread_mutexattr_t kind;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    pthread_mutexattr_init(&kind), pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST), pthread_mutex_init(&lock, &kind);
    pthread_mutex_lock(&start), pthread_create(&thread, NULL, take, NULL);
    hold();
    pthread_mutex_unlock(&start), pthread_join(thread, NULL);
    int is_told = pthread_mutex_trylock(&lock) == EOWNERDEAD;
    MPI_Allreduce(MPI_IN_PLACE, &is_told, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    printf("result %d\n", is_told);
    MPI_Finalize();
}
