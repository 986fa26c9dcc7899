/* graceful flag|abort|say: a solver that runs until there is a file called `gate`, and handles SIGTERM.
 * With `flag` all ranks stop after that step, as in GROMACS. With `abort` the handler calls MPI_Abort, as PETSc's does.
 * With `say` it prints a line and exits. With `own` it sets the flag, and a child of the rank sends the signal. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked;
static char how;

static void handle(int number) {
    if (how == 'a') MPI_Abort(MPI_COMM_WORLD, 59);
    if (how == 's') _exit(write(1, "terminated\n", 11) > 0);
    is_asked = 1;
}

int main(int argc, char **argv) {
    int rank, end = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    how = argv[1][0];
    signal(SIGTERM, handle);
    if (how == 'o' && !fork()) _exit(kill(getppid(), SIGTERM));
    while (how == 'o' && wait(NULL) < 0 && !is_asked) continue;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("ready"), fflush(stdout);
    while (!end) {
        usleep(10000);
        end = is_asked ? 2 : rank == 0 && !access("gate", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &end, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) puts(end == 1 ? "complete" : "cut short");
    return MPI_Finalize();
}
