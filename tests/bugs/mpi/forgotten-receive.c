/* A ring whose receive and send share one request, so that only the send is waited for. Reductions follow until every halo
   has come. Each sends whether this rank's has, so a replay must fill it in the same call. It ends when the file `go` exists. */
#include <unistd.h>

#include "checks.h"

static void test(void) {
    static volatile int halo;
    for (int step = 0, stops = 0; !stops; step++) {
        MPI_Request request;
        halo = -1;
        MPI_Irecv((int *)&halo, 1, MPI_INT, (me + ranks - 5) % ranks, 0, MPI_COMM_WORLD, &request);
        MPI_Isend(&step, 1, MPI_INT, (me + 5) % ranks, 0, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (int round = 0, lack = 1; lack; round++) {
            CHECK(round < 20000);
            lack = halo != step;
            MPI_Allreduce(MPI_IN_PLACE, &lack, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
            usleep(2000);
        }
        if (me == 0 && step == 10) puts("ready"), fflush(stdout);
        stops = me == 0 && !access("go", F_OK);
        MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
