/* Sets up the state that the argument names, waits for the file `end`, and prints 1 if it is still there. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static void await_end(void) {
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
}

static int packets(void) {
    int open[2], closed[2];
    char room[9];
    if (pipe2(open, O_DIRECT | O_NONBLOCK) || pipe2(closed, O_DIRECT)) return 0;
    dprintf(open[1], "a"), dprintf(closed[1], "a"), dprintf(closed[1], "bc"), close(closed[1]);
    await_end();
    dprintf(open[1], "bc"), dprintf(open[1], "d");
    return read(open[0], room, 9) == 1 && read(open[0], room, 9) == 2 && read(closed[0], room, 9) == 1 && read(closed[0], room, 9) == 2;
}

static int signals(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGTERM), sigaddset(&set, SIGHUP);
    sigprocmask(SIG_BLOCK, &set, NULL);
    kill(getpid(), SIGTERM), raise(SIGHUP);
    await_end();
    return !sigpending(&set) && sigismember(&set, SIGTERM) && sigismember(&set, SIGHUP);
}

static int advice(void) {
    int status, *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *page = 1;
    madvise(page, 4096, MADV_WIPEONFORK);
    await_end();
    if (!fork()) _exit(*page);
    return wait(&status) > 0 && status == 0;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    printf("%d\n", !strcmp(words[1], "packets") ? packets() : !strcmp(words[1], "signals") ? signals() : advice());
    return MPI_Finalize();
}
