/* Prints two times from one timer. Only if there is a file named `late`, which it learns in a way that does not replay, it first
 * calls that timer from two other places ("callers") or waits for it to advance ("spin"). Or it prints them by way of another
 * caller ("moved"), or waits and fails if the clock then goes back ("back"). With "split" that file decides how two loops share timed
 * work, and with "coroutine" the work runs on a stack of its own. It ends once there is a file named `enough`. */
#undef _FORTIFY_SOURCE /* It lets `longjmp` change no stacks. */
#include <mpi.h>
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void *help(void *unused) { return unused; }

__attribute__((noinline)) static double timer(void) { return MPI_Wtime() + 1; }

__attribute__((noinline)) static void work(void) {
    double began = timer();
    usleep(1000);
    printf("time %.9f\n", timer() - began), fflush(stdout);
}

__attribute__((noinline)) static void work_later(void) { work(), usleep(1); }

__attribute__((noinline)) static double piece(void) {
    double began = timer();
    usleep(1000);
    return timer() - began;
}

static void split_work(int in_first_loop) {
    double sum = 0;
    int done = 0;
    for (; done < in_first_loop; done++) sum += piece();
    for (; done < 6; done++) sum += piece();
    printf("time %.9f\n", sum), fflush(stdout);
}

static jmp_buf first_stack;

static void coroutine(void) { work(), longjmp(first_stack, 1); }

/* Nobody calls a coroutine, so it has no return address. */
static void work_on_another_stack(void) {
    static _Alignas(16) char stack[1 << 18];
    memset(stack, 0xa5, sizeof stack);
    if (!setjmp(first_stack)) __asm__ volatile("mov %0, %%rsp; jmp *%1" : : "r"(stack + sizeof stack - 8), "r"(coroutine) : "memory");
}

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
    } else if (!strcmp(argv[1], "split")) {
        split_work(is_late ? 2 : 4);
    } else if (!strcmp(argv[1], "coroutine")) {
        work_on_another_stack();
    } else {
        is_late && !strcmp(argv[1], "moved") ? work_later() : work();
    }
    while (!exists("enough")) usleep(10000);
    MPI_Finalize();
}
