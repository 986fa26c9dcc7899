#include "checks.h"

static void test(void) {
    int size, dimensions;
    MPI_Comm grid, point;
    MPI_Cart_create(MPI_COMM_WORLD, 2, (int[]){ranks, 1}, (int[]){0, 0}, 0, &grid);
    MPI_Cart_sub(grid, (int[]){0, 0}, &point);
    CHECK(point != MPI_COMM_NULL);
    MPI_Comm_size(point, &size);
    MPI_Cartdim_get(point, &dimensions);
    CHECK(size == 1 && dimensions == 0);
}
