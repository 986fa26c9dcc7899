/* Each rank's rectangle of the doubly periodic grid, and who its neighbours are. */
#pragma once

#include <stdbool.h>

/* Tiles are made of whole blocks, so that every multigrid level splits at the same places. */
enum { GRID_LEVELS = 4, TILE_BLOCK = 1 << (GRID_LEVELS - 1) };

/* Opposite sides differ in their lowest bit. */
enum side { WEST, EAST, SOUTH, NORTH, SIDES };

struct tile {
    int rank;
    int x, y; /* The global position of the first cell. */
    int width, height;
    int neighbour[SIDES];
};

/* Lays `ranks` tiles out in a rectangle that is near a square and divides into 2 x 2 and 4 x 4 patches. */
void tile_arrange(int ranks, int *across, int *down);

/* Finds a rank's tile of a width x height grid. False if the grid is too small for so many ranks. */
bool tile_find(struct tile *tile, int rank, int ranks, int width, int height);
