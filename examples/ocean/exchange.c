#include "exchange.h"

#include <mpi.h>

/* A line of cells along one side of a layer. */
struct strip {
    int first, stride, length;
};

/* The halo on a side (`inset` 0), or the tile's own cells next to it (`inset` 1). */
static struct strip strip_of(const struct field *field, enum side side, int inset)
{
    switch (side) {
    case WEST:
        return (struct strip){field_at(field, inset - 1, 0), field->row, field->height};
    case EAST:
        return (struct strip){field_at(field, field->width - inset, 0), field->row, field->height};
    case SOUTH:
        return (struct strip){field_at(field, 0, inset - 1), 1, field->width};
    default:
        return (struct strip){field_at(field, 0, field->height - inset), 1, field->width};
    }
}

static void pack(const struct field *field, struct strip strip, double *buffer)
{
    for (int layer = 0; layer < field->layers; layer++) {
        const double *cell = field_layer(field, layer) + strip.first;
        for (int i = 0; i < strip.length; i++)
            *buffer++ = cell[i * strip.stride];
    }
}

static void unpack(struct field *field, struct strip strip, const double *buffer)
{
    for (int layer = 0; layer < field->layers; layer++) {
        double *cell = field_layer(field, layer) + strip.first;
        for (int i = 0; i < strip.length; i++)
            cell[i * strip.stride] = *buffer++;
    }
}

void exchange_init(struct exchange *exchange, const struct tile *tile, const struct options *options)
{
    *exchange = (struct exchange){.tile = tile, .timed = options->time_exchanges};
    for (int side = 0; side < SIDES; side++) {
        size_t cells = (size_t)(side < SOUTH ? tile->height : tile->width) * options->layers;
        exchange->outgoing[side] = allocate(cells, sizeof(double));
        exchange->incoming[side] = allocate(cells, sizeof(double));
    }
}

void exchange_halo(struct exchange *exchange, struct field *field)
{
    const int *neighbour = exchange->tile->neighbour;
    MPI_Request requests[2 * SIDES];
    MPI_Status statuses[2 * SIDES];
    double start = exchange->timed ? MPI_Wtime() : 0;

    /* The tag is the side that a message leaves by, since one rank may be the neighbour on several. */
    for (int side = 0; side < SIDES; side++)
        MPI_Irecv(exchange->incoming[side], strip_of(field, side, 0).length * field->layers, MPI_DOUBLE,
                  neighbour[side], side ^ 1, MPI_COMM_WORLD, &requests[side]);
    for (int side = 0; side < SIDES; side++) {
        struct strip strip = strip_of(field, side, 1);
        int count = strip.length * field->layers;
        pack(field, strip, exchange->outgoing[side]);
        MPI_Isend(exchange->outgoing[side], count, MPI_DOUBLE, neighbour[side], side, MPI_COMM_WORLD,
                  &requests[SIDES + side]);
        exchange->sent[side] += count * (int64_t)sizeof(double);
    }
    MPI_Waitall(2 * SIDES, requests, statuses);
    for (int side = 0; side < SIDES; side++)
        unpack(field, strip_of(field, side, 0), exchange->incoming[side]);

    exchange->halos++;
    if (exchange->timed)
        exchange->seconds += MPI_Wtime() - start;
}

void exchange_sums(struct exchange *exchange, struct exact *sums, int count)
{
    MPI_Allreduce(MPI_IN_PLACE, sums, 3 * count, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD);
    exchange->reductions++;
}
