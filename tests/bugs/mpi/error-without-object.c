#include "checks.h"

static int heard;
static void hear(MPI_Comm *comm, int *code, ...) { heard += *code != MPI_SUCCESS; }

static void test(void) {
    MPI_Errhandler handler;
    MPI_Group group;
    MPI_Datatype type;
    MPI_Comm_create_errhandler(hear, &handler);
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
    CHECK(MPI_Type_contiguous(-1, MPI_INT, &type) != MPI_SUCCESS && heard == 1);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_ARE_FATAL);
    CHECK(MPI_Comm_create_from_group(group, "label", MPI_INFO_NULL, handler, NULL) != MPI_SUCCESS && heard == 2);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    CHECK(MPI_Type_contiguous(-1, MPI_INT, &type) != MPI_SUCCESS && heard == 3);
}
