// Once there is no file `hold`, opens files under a timer whose handler lacks SA_RESTART, and counts the calls that fail.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static void tick(int number) { (void)number; }

static int fails(const char *path, int flags) {
    int file = open(path, flags, 0600);
    return file < 0 || close(file);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    fails("holding", O_WRONLY | O_CREAT);
    while (!access("hold", F_OK)) usleep(20000);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
    int machines = 0, jobs = 0;
    for (int round = 0; round < 500; round++) {
        machines += fails("/dev/urandom", O_RDONLY) + fails("/proc/self/stat", O_RDONLY);
        jobs += fails("holding", O_RDONLY);
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    printf("%d of the machine's, %d of the job's\n", machines, jobs);
    MPI_Finalize();
}
