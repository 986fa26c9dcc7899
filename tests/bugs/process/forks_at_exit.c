// Forks as it exits, after the destructors of all libraries, as a thread that is left running may.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void read_clock(int times) {
    struct timespec now;
    for (int time = 0; time < times; time++) {
        clock_gettime(CLOCK_REALTIME, &now);
        usleep(10000);
    }
}

static void last(int code, void *unused) {
    int status = -1;
    pid_t child = fork();
    if (child == 0) {
        read_clock(30);
        _exit(0);
    }
    waitpid(child, &status, 0);
    read_clock(3);
    printf("%d\n", status);
}

__attribute__((destructor)) static void defer(void) { on_exit(last, NULL); }

int main(void) {
    MPI_Init(NULL, NULL);
    return MPI_Finalize();
}
