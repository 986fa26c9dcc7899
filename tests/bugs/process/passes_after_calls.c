/* Threads call MPI under a mutex in one step of many, and in the others take it by the same code without a call. Another thread
 * wakes on a timer. argv[1] names the way, and argv[2] the thread level. The program ends once there is a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { THREADS = 3, PASSES = 12 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int rank, sum;

static void *tick(void *unused) {
    for (;;) usleep(10000);
    return unused;
}

__attribute__((noinline, noclone)) static void add(int sends) {
    int one = 1;
    pthread_mutex_lock(&mutex);
    if (sends) MPI_Send(&one, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    else sum++;
    pthread_mutex_unlock(&mutex);
}

static void *work(void *sends) {
    for (int left = sends ? 1 : PASSES; left > 0; left--) add(sends != NULL);
    return NULL;
}

static void in_threads(void *sends) {
    pthread_t threads[THREADS];
    for (int at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, work, sends);
    for (int at = 0; at < THREADS; at++) pthread_join(threads[at], NULL);
}

int main(int argc, char **argv) {
    int provided, wrong = 0;
    pthread_t timer;
    MPI_Init_thread(&argc, &argv, strcmp(argv[2], "multiple") ? MPI_THREAD_SERIALIZED : MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_create(&timer, NULL, tick, NULL);
    if (!strcmp(argv[1], "before")) work(NULL);
    for (int step = 0, go_on = 1; go_on; step++) {
        if (step == 0 || step == 15) {
            in_threads(&rank);
            for (int at = 0, one; at < THREADS; at++) MPI_Recv(&one, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
        sum = 0;
        if (!strcmp(argv[1], "first")) work(NULL), wrong += sum != PASSES;
        if (!strcmp(argv[1], "others")) in_threads(NULL), wrong += sum != THREADS * PASSES;
        usleep(2000);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && step % 10 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
