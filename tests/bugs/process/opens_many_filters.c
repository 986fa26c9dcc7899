/* Has 150 filters open at once. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    FILE *filters[150];
    int opened = 0, closed = 0;
    while (opened < 150 && (filters[opened] = popen("cat", "w"))) fputs("line\n", filters[opened++]);
    for (int at = 0; at < opened; at++) closed += !pclose(filters[at]);
    printf("closed %d\n", closed);
    MPI_Finalize();
}
