/* The implicit free surface: pressure - WAVE_SPEED^2 * laplacian(pressure) = source, on wet cells. */
#pragma once

#include "exchange.h"

#define WAVE_SPEED 4.0

struct level {
    struct field solution, source, residual;
    struct field area;        /* Wet cells of the finest level in each cell. */
    struct field east, north; /* How strongly a cell is tied to that neighbour. */
    struct field relaxation;  /* Jacobi's weight over the diagonal; 0 on land. */
};

/* The finest level is first. Its `source` is the input, and its `solution` the first guess and the output. */
struct multigrid {
    struct level level[GRID_LEVELS];
};

/* `wet` is 1 at sea and 0 on land, with its halo filled. */
void multigrid_init(struct multigrid *multigrid, const struct field *wet);

/* Runs V-cycles until the residual is within `tolerance` of the source's size, and returns how many. */
int multigrid_solve(struct multigrid *multigrid, struct exchange *exchange, double tolerance);
