/* Threads call MPI under a lock, in an order that timing decides and that the sums do not depend on.
 * argv[1] names the way, and argv[2] the thread level. The program ends once there is a file named `enough`. */
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

enum { THREADS = 3, ITEMS = 12 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int rank, next, produced;

static void work(void) { usleep(unrecorded_time() / 64 % 500); }
static void send(int item) { MPI_Send(&item, 1, MPI_INT, 1 - rank, item, MPI_COMM_WORLD); }

/* All take the mutex at one place, as C++ does when it is not optimised. */
__attribute__((noinline)) static void lock(void) {
    if (pthread_mutex_lock(&mutex)) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void *take_from_queue(void *unused) {
    for (int is_empty = 0; !is_empty; pthread_mutex_unlock(&mutex)) {
        work(), lock();
        if (!(is_empty = next == ITEMS)) send(next++);
    }
    return unused;
}

/* Here the program itself fixes the order, and a thread may wait with the mutex for one that is still to take it. */
static void *take_turns(void *thread) {
    for (int item = (long)thread; item < ITEMS; item += THREADS) {
        work(), lock(), produced++, pthread_cond_broadcast(&changed);
        while (next != item || produced < (item / THREADS + 1) * THREADS) pthread_cond_wait(&changed, &mutex);
        send(next++), pthread_cond_broadcast(&changed), pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

static void *send_alone(void *unused) {
    while (next < ITEMS) work(), send(next++);
    return unused;
}

static void send_all(const char *way) {
    next = produced = 0;
    if (!strcmp(way, "critical")) {
#pragma omp parallel for num_threads(THREADS) schedule(static)
        for (int item = 0; item < ITEMS; item++) {
            work();
#pragma omp critical
            send(item);
        }
    } else if (!strcmp(way, "dynamic")) {
#pragma omp parallel for num_threads(THREADS) schedule(dynamic)
        for (int item = 0; item < ITEMS; item++) work(), send(item);
    } else if (!strcmp(way, "lock")) {
        omp_lock_t lock;
        omp_init_lock(&lock);
#pragma omp parallel num_threads(THREADS)
        for (int is_empty = 0; !is_empty; omp_unset_lock(&lock)) {
            work(), omp_set_lock(&lock);
            if (!(is_empty = next == ITEMS)) send(next++ * 5 % ITEMS);
        }
        omp_destroy_lock(&lock);
    } else if (!strcmp(way, "alone")) {
        pthread_t thread;
        pthread_create(&thread, NULL, send_alone, NULL), pthread_join(thread, NULL);
    } else {
        pthread_t threads[THREADS];
        for (long at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, strcmp(way, "turns") ? take_from_queue : take_turns, (void *)at);
        for (int at = 0; at < THREADS; at++) pthread_join(threads[at], NULL);
    }
}

int main(int argc, char **argv) {
    int provided, wrong = 0;
    MPI_Init_thread(&argc, &argv, strcmp(argv[2], "multiple") ? MPI_THREAD_SERIALIZED : MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, go_on = 1; go_on; step++) {
        int sum = 0, item;
        send_all(argv[1]);
        double now = MPI_Wtime();
        for (int at = 0; at < ITEMS; at++, sum += item) MPI_Recv(&item, 1, MPI_INT, 1 - rank, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        wrong += sum != ITEMS * (ITEMS - 1) / 2;
        MPI_Allreduce(MPI_IN_PLACE, &now, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0 && step % 10 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
