/* stops_gracefully [blocked|daemon]: a solver that steps until SIGTERM comes, or until there is a file called `gate`.
 * With `blocked` a child of the rank sends that amid a step in which it is blocked. With `daemon` a detached watchdog does. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked;

static void handle(int number) { is_asked = number; }

int main(int argc, char **argv) {
    int rank, end = 0;
    char how = argc > 1 ? argv[1][0] : 0;
    sigset_t term;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    signal(SIGTERM, handle);
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    if (how == 'b') sigprocmask(SIG_BLOCK, &term, NULL);
    if (how && !fork()) {
        pid_t solver = getppid();
        if (how == 'd' && (setsid(), fork())) _exit(0);
        kill(solver, SIGTERM);
        if (how == 'd') usleep(500000);
        _exit(0);
    }
    if (how) wait(NULL);
    sigprocmask(SIG_UNBLOCK, &term, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fclose(fopen("ready", "w"));
    while (!end) {
        usleep(10000);
        end = is_asked ? 2 : rank == 0 && !access("gate", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &end, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) puts(end == 1 ? "complete" : "stopped");
    return MPI_Finalize();
}
