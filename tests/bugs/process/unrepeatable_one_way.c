/* Rank 1 sends rank 2 a value that no replay repeats, needs nothing from it, and outlives it. Both print the value.
 * Rank 1 then makes a file, if one is named. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

int main(int argc, char **argv) {
    int rank;
    unsigned long value = unrecorded_time();
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) MPI_Send(&value, 1, MPI_UNSIGNED_LONG, 2, 0, MPI_COMM_WORLD);
    if (rank == 2) MPI_Recv(&value, 1, MPI_UNSIGNED_LONG, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Finalize();
    while (rank == 2 && exists("../slow")) usleep(20000);
    while (rank == 1 && access("stop", F_OK)) usleep(20000);
    /* A line without an end shows only once the launcher knows of the exit. */
    if (rank == 1 || rank == 2) printf(argc > 1 ? "%lu\n" : "%lu ", value);
    fflush(stdout);
    if (rank == 1 && argc > 1) fclose(fopen(argv[1], "w"));
}
