/* Prints two times from one timer. Only if there is a file named `late`, which it learns in a way that does not replay, it first
 * calls that timer from two other places ("callers") or waits for it to advance ("spin"). Or it prints them by way of another
 * caller ("moved"), or waits and fails if the clock then goes back ("back"). It ends once there is a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void *help(void *unused) { return unused; }

static int exists(const char *name) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "0"((long)SYS_access), "D"(name), "S"(0L) : "rcx", "r11", "memory");
    return result == 0;
}

__attribute__((noinline)) static double timer(void) { return MPI_Wtime() + 1; }

__attribute__((noinline)) static void work(void) {
    double began = timer();
    usleep(1000);
    printf("time %.9f\n", timer() - began), fflush(stdout);
}

__attribute__((noinline)) static void work_later(void) { work(), usleep(1); }

int main(int argc, char **argv) {
    int provided, is_late = exists("late");
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    pthread_create(&helper, NULL, help, NULL), pthread_join(helper, NULL);
    if (is_late && !strcmp(argv[1], "callers")) timer(), timer();
    if (is_late && !strcmp(argv[1], "spin"))
        for (double until = MPI_Wtime() + 0.5; MPI_Wtime() < until;) usleep(1000);
    if (!strcmp(argv[1], "back")) {
        double until = MPI_Wtime() + 0.5;
        while (is_late && MPI_Wtime() < until) usleep(1000);
        if (timer() - 1 < until - 1e-3 && is_late) return 1;
        puts("time"), fflush(stdout);
    } else {
        is_late && !strcmp(argv[1], "moved") ? work_later() : work();
    }
    while (!exists("enough")) usleep(10000);
    MPI_Finalize();
}
