/* Makes calls that never give EINTR, under a fast timer. As a RANK it then runs its argument as a child and as a command. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
#ifdef RANK
#include <mpi.h>
#endif

#define CHECK(holds) if (!(holds)) printf("%s: %m\n", #holds), failures++

static void ignore(int number) { (void)number; }

static void set_timer(int microseconds) {
    setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL);
}

int main(int argc, char **argv) {
#ifdef RANK
    MPI_Init(NULL, NULL);
#endif
    int failures = 0, descriptor, semaphores = semget(IPC_PRIVATE, 1, 0600);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    set_timer(200);
    for (int round = 0; round < 30 && !failures; round++) {
        char name[] = "draftXXXXXX";
        FILE *stream;
        CHECK(mkdir("folder", 0700) == 0 && remove("folder") == 0);
        CHECK((descriptor = mkstemp(name)) >= 0 && ftruncate(descriptor, 1) == 0 && close(descriptor) == 0);
        CHECK(rename(name, "file") == 0 && fchmodat(AT_FDCWD, "file", 0600, 0) == 0 && close(open("file", O_WRONLY)) == 0);
        CHECK((stream = fopen("file", "w")) && freopen("file", "a", stream) && fclose(stream) == 0 && unlink("file") == 0);
        for (int look = 0; look < 10; look++) CHECK(semctl(semaphores, 0, GETVAL) == 0);
    }
#ifndef RANK
    CHECK(mkfifo("pipe", 0600) == 0 && open("pipe", O_WRONLY) < 0 && errno == EINTR && unlink("pipe") == 0);
#endif
    set_timer(0);
    semctl(semaphores, 0, IPC_RMID);
    printf("%d failed\n", failures), fflush(stdout);
#ifdef RANK
    FILE *child = popen(argv[1], "r");
    for (int byte; (byte = fgetc(child)) != EOF;) putchar(byte);
    pclose(child), fflush(stdout);
    CHECK(system(argv[1]) == 0);
    MPI_Finalize();
#endif
    return 0;
}
