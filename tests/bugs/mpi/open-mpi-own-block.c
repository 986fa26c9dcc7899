/* The root names its own block where the standard asks for MPI_IN_PLACE. */
#include "checks.h"

static void test(void) {
    for (int root = 0; root < 3; root++) {
        int ones[] = {1, 1, 1}, places[] = {0, 1, 2}, all[4][3] = {0};
        all[0][me] = all[1][me] = me + 1;
        MPI_Gather(&all[0][me], 1, MPI_INT, all[0], 1, MPI_INT, root, MPI_COMM_WORLD);
        MPI_Gatherv(&all[1][me], 1, MPI_INT, all[1], ones, places, MPI_INT, root, MPI_COMM_WORLD);
        for (int i = 0; i < 3 && me == root; i++) {
            CHECK(all[0][i] == i + 1 && all[1][i] == i + 1);
            all[2][i] = all[3][i] = i + 5;
        }
        MPI_Scatter(all[2], 1, MPI_INT, &all[2][me], 1, MPI_INT, root, MPI_COMM_WORLD);
        MPI_Scatterv(all[3], ones, places, MPI_INT, &all[3][me], 1, MPI_INT, root, MPI_COMM_WORLD);
        CHECK(all[2][me] == me + 5 && all[3][me] == me + 5);
    }
}
