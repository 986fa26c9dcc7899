/* Signal handlers that interrupt MPI on rank 0. argv[1] says what they do, and argv[2] asks for a second thread. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static int rank, notes;
static FILE *buffered;
static volatile sig_atomic_t calls;

static void write_note(int number) { calls += write(notes, "h", 1); }
static void append_note(int number) {
    int file = open("notes", O_WRONLY | O_APPEND);
    calls += write(file, "h", 1);
    close(file);
}
static void close_and_abort(int number) { fclose(buffered), MPI_Abort(MPI_COMM_WORLD, 7); }
static void only_abort(int number) { MPI_Abort(MPI_COMM_WORLD, 7); }
static void finalize_and_exit(int number) { append_note(number), MPI_Finalize(), exit(0); }
static void exit_at_once(int number) { _exit(7); }

static void *idle(void *nothing) { for (;;) pause(); }

static void every(long first, long then) { setitimer(ITIMER_REAL, &(struct itimerval){{0, then}, {0, first}}, NULL); }

static void on(int number, void (*handler)(int), int flags) {
    struct sigaction found;
    sigaction(number, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL);
    sigaction(number, NULL, &found);
    if (found.sa_handler != handler) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void await_file(const char *name) {
    for (char byte;; usleep(10000)) {
        int file = open(name, O_RDONLY), is_there = read(file, &byte, 1) == 1;
        close(file);
        if (is_there) return;
    }
}

int main(int count, char **words) {
    int provided;
    MPI_Init_thread(&count, &words, count > 2 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    if (count > 2) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
#define IS(mode) !strcmp(words[1], mode)
    if (rank == 0) {
        notes = open("notes", O_WRONLY | O_CREAT | O_APPEND, 0644);
        fputs("kept", buffered = fopen("buffered", "w"));
        if (IS("write")) on(SIGALRM, write_note, SA_RESETHAND | SA_NODEFER), every(100000, 0);
        if (IS("append")) signal(SIGALRM, append_note), every(100000, 0);
        if (IS("abort")) on(SIGALRM, close_and_abort, 0), every(100000, 0), MPI_Barrier(MPI_COMM_WORLD);
        if (IS("finalize")) on(SIGALRM, finalize_and_exit, 0), every(100000, 0), MPI_Probe(1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (IS("crash") || IS("crash-and-close")) {
            on(SIGSEGV, IS("crash") ? only_abort : close_and_abort, 0);
            MPI_Send((void *)4096, 8, MPI_INT, 1, 0, MPI_COMM_WORLD);
        }
        if (IS("limit-command")) on(SIGALRM, exit_at_once, 0), every(100000, 0), (void)!system("sleep 600");
        if (IS("amid-command")) on(SIGALRM, write_note, 0), every(500000, 0), (void)!system("sleep 4");
        if (IS("storm")) on(SIGALRM, write_note, SA_RESTART), every(300, 300);
    } else if (!IS("storm")) {
        await_file(IS("append") ? "go" : "notes");
    }
    for (int step = 0; IS("storm") && step < 300; step++) {
        int sum;
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (sum != 2 * step || (rank == 0 && write(notes, ".", 1) != 1)) MPI_Abort(MPI_COMM_WORLD, 4);
    }
    if (!IS("finalize")) MPI_Barrier(MPI_COMM_WORLD);
    while (rank == 0 && !calls) usleep(1000);
    every(0, 0);
    if (rank == 0) printf("%d\n", calls);
    return MPI_Finalize();
}
