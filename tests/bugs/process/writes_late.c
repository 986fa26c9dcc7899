/* Writes its result after hold(). */
#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    hold();
    FILE *file = fopen("result", "w");
    if (!file || fputs("the answer\n", file) < 0 || fclose(file)) return 9;
    MPI_Finalize();
}
