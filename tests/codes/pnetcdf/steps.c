/* The ranks append records together, each with every fourth column. */
#include <assert.h>
#include <math.h>
#include <pnetcdf.h>

enum { PART = 5000 };

int main(int argc, char **argv) {
    int rank, ranks, file, dimensions[2], field;
    static double part[PART];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    assert(!ncmpi_create(MPI_COMM_WORLD, "field.nc", NC_64BIT_DATA, MPI_INFO_NULL, &file));
    assert(!ncmpi_def_dim(file, "time", NC_UNLIMITED, dimensions) && !ncmpi_def_dim(file, "x", ranks * PART, dimensions + 1));
    assert(!ncmpi_def_var(file, "field", NC_DOUBLE, 2, dimensions, &field) && !ncmpi_enddef(file));
    for (int step = 0; step < 40; step++) {
        for (int i = 0; i < 2000 * PART; i++) part[i % PART] = sin(part[i % PART] + rank + i % PART);
        MPI_Offset start[] = {step, rank}, count[] = {1, PART}, stride[] = {1, ranks};
        assert(!ncmpi_put_vars_double_all(file, field, start, count, stride, part));
    }
    return ncmpi_close(file) || MPI_Finalize();
}
