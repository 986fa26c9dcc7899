/* Threads make queries at once, as OpenMP loops do under MPI_THREAD_FUNNELED. */
#include <pthread.h>

#include "checks.h"

static MPI_Group group;
static MPI_Comm grid;

static void *ask(void *none) {
    for (int i = 0; i < 300000; i++) {
        int size, members, place;
        MPI_Aint lower, extent;
        MPI_Type_size(MPI_DOUBLE, &size);
        MPI_Type_get_extent(MPI_INT, &lower, &extent);
        MPI_Group_size(group, &members);
        MPI_Cart_coords(grid, me, 1, &place);
        CHECK(size == 8 && extent == 4 && members == ranks && place == me);
    }
    return none;
}

static void test(void) {
    pthread_t threads[3];
    MPI_Comm_group(MPI_COMM_WORLD, &group);
    MPI_Cart_create(MPI_COMM_WORLD, 1, &ranks, (int[]){0}, 0, &grid);
    for (int round = 0; round < 5; round++) {
        for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, ask, 0);
        for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
        MPI_Allreduce(MPI_IN_PLACE, &(double){1}, 1, MPI_DOUBLE, MPI_SUM, grid);
    }
}
