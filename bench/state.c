// Ranks that only hold state, so that all of their processor time goes to snapshots and restores (see transfers.py).
// Each step checks and changes one word of every page. It runs until it is ended.
// usage: state MEGABYTES
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { PAGE_WORDS = 512 };

static uint64_t noise(uint64_t at)
{
    at = (at + 1) * 0x9e3779b97f4a7c15;
    return (at ^ at >> 29) * 0xbf58476d1ce4e5b9;
}

int main(int argc, char **argv)
{
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    size_t words = argc == 2 ? strtoul(argv[1], NULL, 10) * 1000000 / 8 : 0, first = rank * words;
    uint64_t *state = words ? malloc(words * 8) : NULL;
    if (!state) {
        fprintf(stderr, "usage: state MEGABYTES, which must fit in memory\n");
        MPI_Abort(MPI_COMM_WORLD, 2);
        return 2;
    }
    for (size_t at = 0; at < words; at++)
        state[at] = noise(first + at);
    for (uint64_t step = 0;; step++) {
        for (size_t at = 0; at < words; at += PAGE_WORDS)
            if (state[at]++ != noise(first + at) + step)
                MPI_Abort(MPI_COMM_WORLD, 3);
        for (int look = 0, found; look < 20; look++) {
            usleep(50000);
            MPI_Iprobe(rank, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        }
    }
}
