#include "checks.h"

static void test(void) {
    int other;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    memset(statuses, 1, sizeof statuses);
    MPI_Irecv(&other, 1, MPI_INT, 1 - me, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(&me, 1, MPI_INT, 1 - me, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Waitall(2, requests, statuses);
    CHECK(statuses[0].MPI_ERROR == MPI_SUCCESS && statuses[1].MPI_ERROR == MPI_SUCCESS);
}
