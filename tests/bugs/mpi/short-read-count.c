/* Reads ten bytes of a file of six into a buffer with gaps. */
#include "checks.h"

static void test(void) {
    MPI_File file;
    MPI_Datatype pairs;
    MPI_Status status;
    MPI_Type_vector(5, 2, 3, MPI_BYTE, &pairs);
    MPI_Type_commit(&pairs);
    MPI_File_open(MPI_COMM_WORLD, "six", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at_all(file, 0, "abcdef", me ? 0 : 6, MPI_BYTE, &status);
    for (int together = 0, count; together < 2; together++) {
        char got[] = "..............";
        (together ? MPI_File_read_at_all : MPI_File_read_at)(file, 0, got, 1, pairs, &status);
        MPI_Get_elements(&status, pairs, &count);
        CHECK(count == 6 && !strcmp(got, "ab.cd.ef......"));
    }
    MPI_File_close(&file);
}
