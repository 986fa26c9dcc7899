/* What the programs of shapes.md share: their options, their output, and grids of ranks. */
#pragma once

#include <inttypes.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "ocean/noise.h"

struct options {
    int steps, report_every, seed, grid_for;
};

static inline bool read_options(int argc, char **argv, int ranks, struct options *options)
{
    *options = (struct options){.steps = 100, .report_every = 5, .seed = 1, .grid_for = ranks};
    bool good = argc % 2 == 1;
    for (int i = 1; good && i < argc; i += 2) {
        int *option = !strcmp(argv[i], "--steps")          ? &options->steps
                      : !strcmp(argv[i], "--report-every") ? &options->report_every
                      : !strcmp(argv[i], "--seed")         ? &options->seed
                      : !strcmp(argv[i], "--grid-for")     ? &options->grid_for
                                                           : NULL;
        good = option && (*option = atoi(argv[i + 1])) > 0;
    }
    return good;
}

static inline void report(const struct options *options, int rank, int step, uint64_t trajectory)
{
    if (rank == 0 && (step % options->report_every == 0 || step == options->steps)) {
        printf("step %6d  trajectory %016" PRIx64 "\n", step, trajectory);
        fflush(stdout);
    }
}

/* A box of cells has a halo of one cell besides. */
#define EACH(cells) \
    for (int z = 1; z <= (cells)[2]; z++) \
        for (int y = 1; y <= (cells)[1]; y++) \
            for (int x = 1; x <= (cells)[0]; x++)

static inline size_t at(const int *cells, int x, int y, int z)
{
    return ((size_t)z * (size_t)(cells[1] + 2) + (size_t)y) * (size_t)(cells[0] + 2) + (size_t)x;
}

static inline size_t volume(const int *cells) { return at(cells, 0, 0, cells[2] + 2); }

static inline double *new_array(size_t count)
{
    double *array = calloc(count, sizeof *array);
    if (!array)
        MPI_Abort(MPI_COMM_WORLD, 1);
    return array;
}

static inline int smallest_factor(int number)
{
    int factor = 2;
    while (factor < number && number % factor)
        factor++;
    return number == 1 ? 1 : factor;
}

/* Multiplies the shortest axis by each prime factor, the largest first. */
static inline void arrange(int count, int axes, int *shape)
{
    if (count == 1)
        return;
    int factor = smallest_factor(count), shortest = 0;
    arrange(count / factor, axes, shape);
    for (int axis = 1; axis < axes; axis++)
        shortest = shape[axis] < shape[shortest] ? axis : shortest;
    shape[shortest] *= factor;
}

/* Divides the longest axis that allows it by each prime factor of `count`, which must divide the whole shape. */
static inline void coarsen(int count, int axes, int *shape)
{
    for (int left = count; left > 1; left /= smallest_factor(left)) {
        int factor = smallest_factor(left), longest = -1;
        for (int axis = 0; axis < axes; axis++)
            if (shape[axis] % factor == 0 && (longest < 0 || shape[axis] > shape[longest]))
                longest = axis;
        shape[longest] /= factor;
    }
}

/* The whole of `main`, for a program that takes any grid of which each rank gets the same share. */
static inline int run_shape(int argc, char **argv, int *rank, void (*run)(struct options, int ranks))
{
    int ranks;
    struct options options;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    bool good = read_options(argc, argv, ranks, &options) && options.grid_for % ranks == 0;
    if (good)
        run(options, ranks);
    else if (*rank == 0)
        fprintf(stderr, "usage: %s [--steps N] [--report-every N] [--seed N] [--grid-for A-MULTIPLE-OF-THE-RANKS]\n", argv[0]);
    MPI_Finalize();
    return good ? 0 : 2;
}
