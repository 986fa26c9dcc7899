/* Rank 0 sends to all others and waits for an alarm, until there is a file `stop`. It does so by `suspend`, `spin` or `poll`.
 * With `clock` it makes its clock tick, and sleeps until that has advanced instead. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static volatile sig_atomic_t has_rung;

static void ring(int signal) { has_rung = signal; }

int main(int count, char **words) {
    int rank, size, stops = 0;
    sigset_t none, alarm;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    sigemptyset(&none), sigemptyset(&alarm), sigaddset(&alarm, SIGALRM);
    int suspends = !strcmp(words[1], "suspend"), polls = !strcmp(words[1], "poll"), watches = !strcmp(words[1], "clock");
    if (suspends) sigprocmask(SIG_BLOCK, &alarm, NULL);
    signal(SIGALRM, ring);
    for (double tick = 0; watches && tick < 0.01;) {
        for (int turn = 0; turn < 200; turn++) MPI_Wtime(), MPI_Barrier(MPI_COMM_WORLD);
        tick = MPI_Wtick();
        MPI_Bcast(&tick, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    }
    while (rank == 0 && !stops) {
        stops = access("stop", F_OK) == 0;
        for (int peer = 1; peer < size; peer++) MPI_Send(&stops, 1, MPI_INT, peer, 0, MPI_COMM_WORLD);
        if (watches) {
            for (double end = MPI_Wtime() + 2; MPI_Wtime() < end;) usleep(100000);
            continue;
        }
        has_rung = 0;
        setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {2, 0}}, NULL);
        if (suspends) sigsuspend(&none);
        while (!has_rung)
            if (polls) poll(NULL, 0, 1000);
    }
    while (!stops) MPI_Recv(&stops, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
