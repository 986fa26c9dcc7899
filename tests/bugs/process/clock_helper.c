/* On rank 1, a helper without MPI reads the clock that argv[2] numbers, and the first thread prints a later time.
 * The helper "spins" until the first thread is done, "waits" for a deadline, "watches" the clock for one,
 * or in a replay "races" a second ahead. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

#define SECOND 1000000000L
#define IS(name) !strcmp(way, name)
static const char *way;
static int which, is_replay;
static long start, seen;
static _Atomic int is_done, has_timed_out;

static long now(void) {
    struct timespec time;
    clock_gettime(which, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static void *help(void *none) {
    if ((IS("waits") || IS("watches")) && is_replay) usleep(1500000);
    seen = now();
    for (long end = seen + SECOND / 5; IS("watches") && seen < end; usleep(10000)) seen = now();
    while ((IS("spins") && !is_done) || (IS("races") && is_replay && seen < start + SECOND)) seen = now();
    if (IS("waits")) {
        unsigned long long before = unrecorded_time();
        long end = seen + SECOND / 5;
        clock_nanosleep(which, TIMER_ABSTIME, &(struct timespec){end / SECOND, end % SECOND}, NULL);
        has_timed_out = unrecorded_time() - before < SECOND / 20;
    }
    return none;
}

int main(int count, char **words) {
    int rank, level;
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    way = words[1], which = atoi(words[2]);
    long end = 0;
    if (rank == 1) {
        pthread_t helper;
        /* A replay has the first process's id, which the kernel does not know. */
        char name[40];
        sprintf(name, "/proc/self/task/%d", getpid());
        long found = SYS_access;
        __asm__ volatile("syscall" : "+a"(found) : "D"(name), "S"(0) : "rcx", "r11", "memory");
        is_replay = found != 0;
        /* From the first thread on, a replay knows how far apart the readings were. */
        pthread_create(&helper, NULL, (void *(*)(void *))now, NULL), pthread_join(helper, NULL);
        start = now();
        pthread_create(&helper, NULL, help, NULL);
        if (IS("spins")) usleep(is_replay ? 1500000 : 50000), is_done = 1;
        pthread_join(helper, NULL);
        printf("%ld\n", end = now()), fflush(stdout);
    }
    while (rank == 0 && access("enough", F_OK)) usleep(20000);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) puts(!is_replay ? "not replayed" : end < seen ? "went back" : has_timed_out ? "woke early" : "right");
    return MPI_Finalize();
}
