// Each rank has so many MiB of incompressible tables, and changes a little of them at each step, as a model with large
// constant fields does. It runs until there is a file `stop`, and then checks every word.

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CHANGING 50000

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

int main(int argc, char **argv) {
    int rank, stop = 0, wrong = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    uint64_t count = (uint64_t)atoi(argv[1]) << 17, seed = (uint64_t)rank << 40, steps = 0;
    uint64_t *tables = malloc(count * sizeof *tables);
    for (uint64_t at = 0; at < count; at++) tables[at] = mix(seed + at);
    for (; !stop; steps++) {
        for (uint64_t at = 0; at < CHANGING; at++) tables[at]++;
        if (rank == 0) usleep(50000), stop = access("stop", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    for (uint64_t at = 0; at < count; at++) wrong |= tables[at] != mix(seed + at) + (at < CHANGING ? steps : 0);
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) puts(wrong ? "wrong" : "right");
    MPI_Finalize();
}
