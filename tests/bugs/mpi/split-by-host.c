#include "checks.h"

static void test(void) {
    for (int type = OMPI_COMM_TYPE_HWTHREAD; type <= OMPI_COMM_TYPE_CLUSTER; type++) {
        MPI_Comm part;
        MPI_Comm_split_type(MPI_COMM_WORLD, type, 0, MPI_INFO_NULL, &part);
        CHECK(part != MPI_COMM_NULL);
    }
}
