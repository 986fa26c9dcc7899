/* Three ranks compute, and rank 0 is their I/O server. */
#include <assert.h>
#include <math.h>
#include <pio.h>

enum { PART = 5000 };

static void compute(int system, int place) {
    static double part[PART];
    static PIO_Offset map[PART];
    int decomposition, file, dimensions[2], field, length = 3 * PART, format = PIO_IOTYPE_NETCDF;
    for (int i = 0; i < PART; i++) map[i] = 3 * i + place;
    assert(!PIOc_init_decomp(system, PIO_DOUBLE, 1, &length, PART, map, &decomposition, PIO_REARR_BOX, NULL, NULL));
    assert(!PIOc_createfile(system, &file, &format, "field.nc", PIO_CLOBBER));
    assert(!PIOc_def_dim(file, "time", PIO_UNLIMITED, dimensions) && !PIOc_def_dim(file, "x", length, dimensions + 1));
    assert(!PIOc_def_var(file, "field", PIO_DOUBLE, 2, dimensions, &field) && !PIOc_enddef(file));
    for (int step = 0; step < 40; step++) {
        for (int i = 0; i < 2000 * PART; i++) part[i % PART] = sin(part[i % PART] + map[i % PART]);
        assert(!PIOc_setframe(file, field, step) && !PIOc_write_darray(file, field, decomposition, PART, part, NULL) && !PIOc_sync(file));
    }
    assert(!PIOc_closefile(file) && !PIOc_freedecomp(system, decomposition) && !PIOc_free_iosystem(system));
}

int main(int argc, char **argv) {
    int rank, system, computing = 3;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(!PIOc_init_async(MPI_COMM_WORLD, 1, NULL, 1, &computing, NULL, NULL, NULL, PIO_REARR_BOX, &system));
    if (rank > 0) compute(system, rank - 1);
    return MPI_Finalize();
}
