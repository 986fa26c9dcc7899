/* Prints and sends the step at which each signal was noticed, and so any replay differs that gets one elsewhere.
   argv[1] says where signals come from, and argv[2] asks for a second thread. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/select.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t calls;
static void count_call(int number) { calls++; }
static void *idle(void *nothing) { for (;;) pause(); }
static void every(long first, long then) { setitimer(ITIMER_REAL, &(struct itimerval){{0, then}, {0, first}}, NULL); }

/* Waits for one alarm in one of several ways, and gives what depends on its moment. */
static long await_alarm(int way) {
    long seen = 0;
    int before = calls, found;
    struct timespec left = {0};
    sigset_t alarms, others;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    sigprocmask(way == 4 ? SIG_BLOCK : SIG_UNBLOCK, &alarms, &others);
    every(10000, 0);
    while (calls == before) {
        if (way == 0) seen += 2 + usleep(300);
        if (way == 1) seen += MPI_Wtime() > 0;
        if (way == 2) MPI_Iprobe(0, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE), seen++;
        if (way == 3) nanosleep(&(struct timespec){100}, &left), seen = left.tv_nsec;
        if (way == 4) sigsuspend(&others);
        if (way == 5) select(0, NULL, NULL, NULL, &(struct timeval){1});
    }
    return seen;
}

int main(int count, char **words) {
    int rank, provided;
    sigset_t all, before;
    signal(SIGUSR1, count_call), signal(SIGQUIT, count_call), signal(SIGALRM, count_call);
    for (ualarm(1000, 0); !calls;) {}
    MPI_Init_thread(0, 0, count > 2 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, &before);
    if (count > 2) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (!strcmp(words[1], "ticks")) every(3000, 3000);
    for (long step = 0, news[3] = {0}; !news[0]; step++) {
        news[2] = strcmp(words[1], "alarms") ? usleep(step % 2 == rank ? 4000 : 0) : await_alarm(step % 7);
        news[0] = !rank && !access("stop", F_OK), news[1] = calls;
        MPI_Allreduce(MPI_IN_PLACE, news, 3, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("%ld %ld\n", news[2], news[1]), fflush(stdout);
    }
    every(0, 0);
    return MPI_Finalize();
}
