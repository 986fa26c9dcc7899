/* Ranks that work for a while without a message, and have a handler for SIGTERM.
 *
 *     last-words raise|abort
 *
 * The handler passes the signal on, as those of Fortran's and Python's runtimes do, or aborts.
 */
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void pass_on(int number) {
    signal(number, SIG_DFL);
    raise(number);
}

static void give_up(int number) {
    abort();
}

int main(int argc, char **argv) {
    signal(SIGTERM, strcmp(argv[1], "raise") ? give_up : pass_on);
    MPI_Init(&argc, &argv);
    for (int i = 0; i < 50; i++) usleep(100000);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return 0;
}
