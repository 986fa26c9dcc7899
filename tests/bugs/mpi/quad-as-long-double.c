/* Moves __float128 by the datatype of the same size. */
#include "checks.h"

static void add(void *left, void *right, int *count, MPI_Datatype *type) {
    for (int i = 0; i < *count; i++) ((__float128 *)right)[i] += ((__float128 *)left)[i];
}

static void test(void) {
    __float128 value = me == 0 ? 3.25 : -1, sum, all[3], spaced[3] = {value, 0, value};
    MPI_Bcast(&value, 1, MPI_LONG_DOUBLE, 0, MPI_COMM_WORLD);
    CHECK(value == 3.25);
    MPI_Allgather(&value, 1, MPI_LONG_DOUBLE, all, 1, MPI_LONG_DOUBLE, MPI_COMM_WORLD);
    CHECK(all[0] == 3.25 && all[2] == 3.25);
    MPI_Datatype two;
    MPI_Type_vector(2, 1, 2, MPI_LONG_DOUBLE, &two);
    MPI_Type_commit(&two);
    MPI_Bcast(spaced, 1, two, 0, MPI_COMM_WORLD);
    CHECK(spaced[0] == 3.25 && spaced[2] == 3.25);
    MPI_Op op;
    MPI_Op_create(add, 1, &op);
    MPI_Allreduce(&value, &sum, 1, MPI_LONG_DOUBLE, op, MPI_COMM_WORLD);
    CHECK(sum == 9.75);
    long double real = 1.5;
    MPI_Allreduce(MPI_IN_PLACE, &real, 1, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    CHECK(real == 4.5);
}
