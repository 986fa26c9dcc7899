/* A ring that keeps its receives' requests and never waits for them. It uses each halo after a barrier. */
#include "checks.h"

static void test(void) {
    enum { STEPS = 500 };
    static int halos[STEPS];
    static MPI_Request requests[STEPS];
    for (int step = 0; step < STEPS; step++) {
        int own = step + 1;
        MPI_Irecv(&halos[step], 1, MPI_INT, (me + ranks - 5) % ranks, 0, MPI_COMM_WORLD, &requests[step]);
        MPI_Send(&own, 1, MPI_INT, (me + 5) % ranks, 0, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
        CHECK(halos[step] == own);
    }
}
