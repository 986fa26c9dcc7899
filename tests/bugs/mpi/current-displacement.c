#include "checks.h"

static void test(void) {
    MPI_File file;
    int number = me + 1;
    char bytes[16];
    MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL, MPI_INFO_NULL, &file);
    MPI_File_write_ordered(file, "head", me ? 0 : 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_set_view(file, MPI_DISPLACEMENT_CURRENT, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL);
    MPI_File_write_ordered(file, &number, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    CHECK(fread(bytes, 1, 16, fopen("log", "rb")) == 12 && !memcmp(bytes, "head\0\0\0\1\0\0\0\2", 12));
}
