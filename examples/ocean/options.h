/* What to solve: a profile, and the command line's changes to it. */
#pragma once

#include <stdbool.h>
#include <stdint.h>

struct options {
    const char *profile;
    int tile;               /* Cells along a rank's tile, when the grid is sized from a rank count. */
    int layers;             /* Cells from surface to bottom. */
    int tracers;            /* Temperature, salinity, and any number of passive ones. */
    double tolerance;       /* Of the pressure's residual, relative to its right-hand side. */
    int steps;
    int report_every;       /* Steps between lines of output. */
    int ranks_per_machine;  /* Only for the rates on stderr. */
    bool time_exchanges;    /* Read the clock around every halo exchange. */
    uint64_t seed;
    int width, height;      /* The global grid. */
};

/* Reads the command line. Returns NULL, or what is wrong with it. */
const char *options_parse(struct options *options, int argc, char **argv, int ranks);

extern const char options_usage[];
