#include "checks.h"

#ifdef OPEN_MPI
#define LACKING(use) use(MPI_2COMPLEX, "MPI_2COMPLEX")
#else
#define LACKING(use) use(MPI_INTEGER16, "MPI_INTEGER16")
#endif

static void is_refused(MPI_Datatype type, const char *name) {
    int size;
    char text[MPI_MAX_ERROR_STRING];
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Error_string(MPI_Bcast(text, 1, type, 0, MPI_COMM_WORLD), text, &size);
    CHECK(strstr(text, name));
}

static void test(void) {
    MPI_Datatype logicals[] = {MPI_LOGICAL1, MPI_LOGICAL2, MPI_LOGICAL4, MPI_LOGICAL8};
    for (int power = 0; power < 4; power++) {
        char mask[32] = {0}, expected[32] = {1};
        mask[me << power] = expected[1 << power] = 1;
        MPI_Allreduce(MPI_IN_PLACE, mask, 3, logicals[power], MPI_LOR, MPI_COMM_WORLD);
        CHECK(!memcmp(mask, expected, 32));
    }
    LACKING(is_refused);
}
