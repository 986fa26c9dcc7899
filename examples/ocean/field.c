#include "field.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

void *allocate(size_t count, size_t size)
{
    void *memory = calloc(count, size);
    if (!memory) {
        fprintf(stderr, "ocean: out of memory; use more ranks or a smaller grid\n");
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
    return memory;
}

struct field field_new(int width, int height, int layers)
{
    struct field field = {.width = width, .height = height, .layers = layers, .row = width + 2};
    field.plane = (size_t)field.row * (height + 2);
    field.cells = allocate(field.plane * layers, sizeof(double));
    return field;
}
