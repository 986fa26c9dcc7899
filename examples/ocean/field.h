/* Arrays over a tile, each layer ringed by a halo one cell wide. */
#pragma once

#include <stddef.h>

struct field {
    int width, height, layers;
    int row;      /* From a cell to its northern neighbour. */
    size_t plane; /* From a cell to the one below it. */
    double *cells;
};

/* A field of zeros. Ends the job if there is no memory for it. */
struct field field_new(int width, int height, int layers);

/* Zeroed memory that lasts as long as the program. Ends the job if there is none. */
void *allocate(size_t count, size_t size);

static inline double *field_layer(const struct field *field, int layer)
{
    return field->cells + layer * field->plane;
}

/* Where cell (x, y) is in a layer. The halo is at -1, and at `width` or `height`. */
static inline int field_at(const struct field *field, int x, int y)
{
    return (y + 1) * field->row + x + 1;
}
