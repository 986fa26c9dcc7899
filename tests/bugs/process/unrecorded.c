/* Prints a value that a replay may not repeat, in the way that the argument names, and then holds. */
#define _GNU_SOURCE
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <x86intrin.h>
#include "steps.h"

static volatile sig_atomic_t alarms;
static jmp_buf back;

static void note(int number) { alarms++; }
static void leave(MPI_Comm *communicator, int *error, ...) { longjmp(back, 1); }
static void *nap(void *seconds) { return sleep((long)seconds), NULL; }

/* Stands for timing: only libc gives the first process's id. */
static int is_replay(void) {
    long id = SYS_getpid;
    __asm__ volatile("syscall" : "+a"(id) : : "rcx", "r11");
    return id != getpid();
}

static void join_after(long seconds) {
    pthread_t thread;
    pthread_create(&thread, NULL, nap, (void *)seconds), pthread_join(thread, NULL);
}

__attribute__((noinline)) static unsigned long left_behind(void) {
    volatile unsigned long words[2048], digest = 0;
    for (int at = 0; at < 2048; at++) digest = digest * 31 + words[at];
    return digest;
}

static unsigned long value_of(const char *way) {
    unsigned long value = 0;
    signal(SIGALRM, note);
    if (!strcmp(way, "spin")) {
        int turns = 3 + is_replay();
        join_after(0);
        for (int pass = 0; pass < 20000; pass++, value += __rdtsc())
            for (int turn = 0; turn < turns; turn++) (void)*(volatile long[]){__rdtsc()};
    }
    if (!strcmp(way, "join")) alarm(1), join_after(is_replay() ? 0 : 5), value = alarms;
    if (!strcmp(way, "computation")) for (alarm(1); !alarms;) value++;
    if (!strcmp(way, "generated")) {
        void *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        value = ((unsigned (*)(void))memcpy(code, "\x0f\x31\xc3", 3))();
    }
    if (!strcmp(way, "longjmp")) {
        MPI_Errhandler handler;
        MPI_Comm_create_errhandler(leave, &handler), MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
        if (!setjmp(back)) MPI_Send(&value, 1, MPI_LONG, 99, 0, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD), access("nothing", F_OK);
        value = left_behind();
    }
    return value;
}

int main(int count, char **words) {
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &(int){0});
    printf("%lu\n", value_of(words[1])), fflush(stdout);
    hold();
    return MPI_Finalize();
}
