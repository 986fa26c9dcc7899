/* A toy ocean: wind-driven currents that carry heat, salt and passive tracers around islands. */
#pragma once

#include "multigrid.h"

/* Further tracers follow SALT. */
enum { EASTWARD, NORTHWARD, HEAT, SALT };

struct model {
    const struct options *options;
    const struct tile *tile;
    int step;

    int fields;
    struct field *field; /* The three-dimensional state. */
    struct field wet;
    struct multigrid surface;

    /* Fields are updated in place, a layer at a time. These hold one old layer of each field. */
    struct field old, old_above;
    struct field pressure;               /* At the layer being updated. */
    struct field wind;
    struct field flow_east, flow_north;  /* Means over depth. */
    struct field column_heat;
    uint64_t hash;                       /* Of this tile's cells in this step, summed so that tiles add up. */
};

/* What a step came to, the same on every rank. */
struct summary {
    int cycles;
    double energy, heat;
    uint64_t hash; /* Of every cell of every field. */
};

void model_init(struct model *model, const struct options *options, const struct tile *tile,
                struct exchange *exchange);

struct summary model_step(struct model *model, struct exchange *exchange);
