#include "checks.h"

static void test(void) {
    int other = -1, size;
    void *detached;
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    MPI_Bsend(&me, 1, MPI_INT, 1 - me, 0, MPI_COMM_WORLD);
    MPI_Recv(&other, 1, MPI_INT, 1 - me, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Buffer_detach(&detached, &size);
    CHECK(other == 1 - me && detached == MPI_BUFFER_AUTOMATIC);
}
