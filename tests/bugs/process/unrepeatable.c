/* Rank 0 sends, prints or writes one value that no replay repeats. Each rank that holds it prints it at the end. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static int rank;

static void await(const char *name) {
    for (int found = 0; !found; usleep(20000)) {
        if (rank == 0) found = !access(name, F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &found, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setlinebuf(stdout);
    if (rank == 0) puts("begun");
    await("send");
    unsigned long value = rank == 0 ? unrecorded_time() : 0;
    if (!strcmp(argv[1], "send")) {
        MPI_Bcast(&value, 1, MPI_UNSIGNED_LONG, 0, MPI_COMM_WORLD);
    } else if (rank == 0) {
        FILE *out = strcmp(argv[1], "print") ? fopen("value", "a") : stdout;
        fprintf(out, "value %020lu\n", value);
        if (out != stdout) fclose(out);
    }
    if (rank == 0) access("value", F_OK), puts("sent");
    await("stop");
    if (value) printf("value %020lu\n", value);
    return MPI_Finalize();
}
