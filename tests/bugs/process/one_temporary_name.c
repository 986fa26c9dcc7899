/* Ranks that are each alone on their machine use one name in a temporary folder, argv[2], in the way that argv[1] says. */
#include <stdlib.h>
#include <string.h>
#include "steps.h"

static void put(const char *name, int value, int truncates) {
    FILE *file = fopen(name, truncates ? "w" : "a");
    if (!file || fprintf(file, "%d", value) < 0 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 9);
}

static int get(const char *name) {
    int value;
    FILE *file = fopen(name, "r");
    if (!file || fscanf(file, "%d", &value) != 1 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 9);
    return value;
}

int main(int argc, char **argv) {
    int rank, sum = 0, total;
    MPI_Comm node;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    if (chdir(argv[2])) return 9;
    for (int turn = 0; turn < 2; turn++) {
        if (rank == turn && !strcmp(argv[1], "removed")) remove("draft");
        if (rank == turn) put("draft", rank + 1, strcmp(argv[1], "appended"));
        if (rank == turn && !strcmp(argv[1], "renamed") && rename("draft", "final")) return 9;
        hold();
        if (!strcmp(argv[1], "shared")) sum += get("draft");
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (!strcmp(argv[1], "renamed")) sum = get("final");
    if (!strcmp(argv[1], "appended") || !strcmp(argv[1], "removed")) sum = get("draft");
    MPI_Reduce(&sum, &total, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %d\n", total);
    MPI_Finalize();
}
