// Two ranks with so many MiB of state that all changes, and whose messages depend on clocks, polls and wildcards. They run
// until there is a file `stop`, and then compare what one has sent with what the other has received.
//
// With a second argument, rank 1 does in each step what a second process of it must not, or cannot, repeat:
// `noise` sends an unrecorded value, and `alarm` a count of signals. Once there is a file `draining`, `child` has a child add
// a line to the file `steps`, and `socket` sends a datagram to a closed port of its own machine, without libc.
// `log` adds that line itself, by a descriptor that it has opened without libc at its start.

#include <fcntl.h>
#include <mpi.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include "unrecorded.h"

static volatile sig_atomic_t alarms;

static void count_alarm(int signal) { alarms += signal == SIGALRM; }

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    return x ^ x >> 27;
}

static uint64_t exchange(uint64_t value, int peer, uint64_t *polls) {
    uint64_t got;
    MPI_Request request;
    MPI_Irecv(&got, 1, MPI_UINT64_T, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    MPI_Send(&value, 1, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD);
    for (int done = 0; !done; ++*polls) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    return got;
}

static long without_libc(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

static void tell(uint64_t step) {
    struct sockaddr_in address = {AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}, {0}};
    long outlet = without_libc(SYS_socket, AF_INET, SOCK_DGRAM, 0);
    if (without_libc(SYS_connect, outlet, (long)&address, sizeof address)) MPI_Abort(MPI_COMM_WORLD, 3);
    without_libc(SYS_write, outlet, (long)&step, sizeof step);
    without_libc(SYS_close, outlet, 0, 0);
    fputs("told\n", stderr);
}

int main(int argc, char **argv) {
    int rank, stop = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *habit = rank == 1 && argc > 2 ? argv[2] : "";
    uint64_t count = (uint64_t)atoi(argv[1]) << 17, steps = 0, children = 0, polls = 0, sent = 0, received = 0;
    uint64_t *state = calloc(count, sizeof *state);
    if (!strcmp(habit, "alarm")) {
        signal(SIGALRM, count_alarm);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 200000}, {0, 200000}}, NULL);
    }
    long log = strcmp(habit, "log") ? -1 : without_libc(SYS_open, (long)"steps", O_WRONLY | O_CREAT | O_APPEND, 0600);
    for (; !stop; steps++) {
        for (uint64_t at = 0; at < count; at++) state[at] = mix(state[at] + at + received);
        uint64_t value = state[steps % count] + polls + (uint64_t)(MPI_Wtime() * 1e6) + (uint64_t)alarms;
        if (!strcmp(habit, "noise")) value += unrecorded_time();
        if (!strcmp(habit, "child") && access("draining", F_OK) == 0) pclose(popen("echo >> steps", "r")), children++;
        if (!strcmp(habit, "socket") && access("draining", F_OK) == 0) tell(steps);
        if (log >= 0 && access("draining", F_OK) == 0) children += without_libc(SYS_write, log, (long)"\n", 1);
        sent = mix(sent + value), received = mix(received + exchange(value, 1 - rank, &polls));
        if (rank == 0) usleep(30000), stop = access("stop", F_OK) == 0, fputs("step\n", stderr);
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    struct stat lines;
    int wrong = exchange(sent, 1 - rank, &polls) != received;
    if (!strcmp(habit, "child") || !strcmp(habit, "log")) wrong |= stat("steps", &lines) || (uint64_t)lines.st_size != children;
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) puts(wrong ? "wrong" : "right");
    MPI_Finalize();
}
