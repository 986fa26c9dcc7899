/* Rank 1 writes to one filter before and after it holds, and to another that it closes with fclose. */
#include "steps.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *filter = rank == 1 ? popen("cat >> trajectory; exit 3", "w") : NULL;
    if (filter) fputs("before\n", filter), fflush(filter);
    hold();
    if (filter) {
        fputs("after\n", filter);
        printf("%d\n", pclose(filter) >> 8);
        fputs("closed\n", filter = popen("sleep 0.2; cat", "w"));
        int (*volatile closes)(FILE *) = fclose;
        closes(filter), puts("end");
    }
    MPI_Finalize();
}
