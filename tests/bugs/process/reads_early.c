/* Adds up a number that each rank has from its argument, or from a file that it reads before MPI_Init. */
#include <stdlib.h>
#include <sys/socket.h>
#include "steps.h"

int main(int argc, char **argv) {
    int rank, own = argc > 1 ? atoi(argv[1]) : 0, total;
    if (argc == 1 && fscanf(fopen("restart", "r"), "%d", &own) != 1) return 9;
    /* As in reads_before_joining.py. */
    if (getenv("UNSAVED")) socket(AF_UNIX, SOCK_STREAM, 0);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hold();
    MPI_Reduce(&own, &total, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %d\n", total);
    MPI_Finalize();
}
