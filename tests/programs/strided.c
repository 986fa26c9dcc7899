/* Each rank sends much to the fourth after it, and little to the next, until the named file exists. It checks all that it gets. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { MUCH = 8192, LITTLE = 8 };
static int rank, size;

static void shift(long step, int stride, int count) {
    static long out[MUCH], in[MUCH];
    int from = (rank + size - stride) % size;
    for (int at = 0; at < count; at++) out[at] = (step * size + rank) * MUCH + at;
    MPI_Sendrecv(out, count, MPI_LONG, (rank + stride) % size, 0, in, count, MPI_LONG, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < count; at++)
        if (in[at] != (step * size + from) * MUCH + at) MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int argc, char **argv) {
    int stops = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (long step = 0; !stops; step++) {
        shift(step, 4, MUCH);
        shift(step, 1, LITTLE);
        usleep(20000);
        if (rank == 0 && step % 10 == 0) stops = access(argv[1], F_OK) == 0;
        MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) puts("all is as it was sent");
    MPI_Finalize();
}
