/* A helper thread takes argv[2] milliseconds longer in a replay, which it tells by a time of day that is not recorded.
 * The first thread meanwhile does what argv[1] names, and with argv[3] sends the last times. The program ends once there is a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static _Atomic double latest;
static atomic_int done, steps_back;
static double began, helpers_time;
static int delay, is_order, is_unrecorded;

static double time_of_day(void) {
    struct timeval now;
    gettimeofday(&now, NULL);
    return now.tv_sec + now.tv_usec / 1e6;
}

static double monotonic(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

#define CHECK() \
    do { \
        double before = latest, now = is_unrecorded ? monotonic() : MPI_Wtime(); \
        steps_back += now < before, latest = now; \
    } while (0)

__attribute__((noinline)) static double timer(void) { return MPI_Wtime() + 1; }

static void *help(void *unused) {
    usleep(1000 * (time_of_day() - began > 1 ? delay : 20));
    if (is_order || is_unrecorded) CHECK();
    helpers_time = is_order ? latest : 0;
    done = 1;
    return unused;
}

int main(int argc, char **argv) {
    int rank, provided, all;
    is_order = !strcmp(argv[1], "order"), is_unrecorded = !strcmp(argv[1], "unrecorded"), delay = atoi(argv[2]);
    MPI_Init_thread(&argc, &argv, is_order ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    began = time_of_day();
    if (is_unrecorded) CHECK();
    pthread_t helper;
    pthread_create(&helper, NULL, help, NULL);
    double sent = 0;
    if (is_order) {
        usleep(200000);
    } else if (is_unrecorded) {
        while (!done) usleep(1000);
    } else if (!strcmp(argv[1], "wait")) {
        for (; !done; usleep(1000)) CHECK();
    } else {
        for (; !done; usleep(1000)) timer();
        sent = timer();
    }
    CHECK();
    pthread_join(helper, NULL);
    if (argc > 3) sent = latest + helpers_time;
    MPI_Allreduce(MPI_IN_PLACE, &sent, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (int step = 0, go_on = 1; go_on; step++, usleep(10000)) {
        if (rank == 0 && step == 120) puts("ready"), fflush(stdout);
        go_on = rank == 0 && access("enough", F_OK) != 0;
        MPI_Allreduce(MPI_IN_PLACE, &go_on, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    all = steps_back;
    MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d steps back\n", all);
    MPI_Finalize();
}
