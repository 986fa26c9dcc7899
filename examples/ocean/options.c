#include "options.h"

#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "tile.h"

const char options_usage[] =
    "usage: ocean [--profile main|fine|heavy|large|small] [--steps N] [--seed N] [--report-every N]\n"
    "             [--grid WIDTHxHEIGHT | --grid-for RANKS] [--timers on|off] [--tracers N]\n"
    "The grid grows with the number of ranks unless it is given. On one grid, any number of ranks\n"
    "prints the same bytes.\n";

static const struct options profiles[] = {
    {.profile = "main", .tile = 112, .layers = 42, .tracers = 2, .tolerance = 0.1,
     .steps = 100, .report_every = 5, .ranks_per_machine = 16},
    {.profile = "fine", .tile = 48, .layers = 60, .tracers = 2, .tolerance = 0.01,
     .steps = 2000, .report_every = 100, .ranks_per_machine = 8, .time_exchanges = true},
    {.profile = "heavy", .tile = 48, .layers = 300, .tracers = 47, .tolerance = 0.03,
     .steps = 100, .report_every = 5, .ranks_per_machine = 8},
    {.profile = "large", .tile = 48, .layers = 300, .tracers = 63, .tolerance = 0.03,
     .steps = 100, .report_every = 2, .ranks_per_machine = 2, .time_exchanges = true},
    {.profile = "small", .tile = 32, .layers = 8, .tracers = 2, .tolerance = 0.1,
     .steps = 100, .report_every = 10, .ranks_per_machine = 8},
};

static const struct options *find_profile(const char *name)
{
    for (size_t i = 0; i < sizeof profiles / sizeof *profiles; i++)
        if (strcmp(profiles[i].profile, name) == 0)
            return &profiles[i];
    return NULL;
}

static bool read_count(const char *text, int *count)
{
    char *end;
    long value = strtol(text, &end, 10);
    *count = (int)value;
    return *end == '\0' && value > 0 && value <= INT_MAX;
}

static bool read_seed(const char *text, uint64_t *seed)
{
    char *end;
    *seed = strtoull(text, &end, 10);
    return end != text && *end == '\0';
}

static bool read_grid(const char *text, int *width, int *height)
{
    char rest;
    return sscanf(text, "%9dx%9d%c", width, height, &rest) == 2 && *width > 0 && *height > 0;
}

const char *options_parse(struct options *options, int argc, char **argv, int ranks)
{
    if (argc % 2 == 0)
        return "every option takes a value";

    /* The profile comes first wherever it stands, since the other options amend it. */
    const struct options *profile = &profiles[0];
    for (int i = 1; i < argc; i += 2)
        if (strcmp(argv[i], "--profile") == 0 && !(profile = find_profile(argv[i + 1])))
            return "no such profile";
    *options = *profile;
    options->seed = 1;

    for (int i = 1; i < argc; i += 2) {
        const char *name = argv[i], *value = argv[i + 1];
        bool good = true;
        if (strcmp(name, "--steps") == 0)
            good = read_count(value, &options->steps);
        else if (strcmp(name, "--report-every") == 0)
            good = read_count(value, &options->report_every);
        else if (strcmp(name, "--seed") == 0)
            good = read_seed(value, &options->seed);
        else if (strcmp(name, "--grid") == 0)
            good = read_grid(value, &options->width, &options->height);
        else if (strcmp(name, "--grid-for") == 0)
            good = read_count(value, &ranks);
        else if (strcmp(name, "--tracers") == 0)
            good = read_count(value, &options->tracers);
        else if (strcmp(name, "--timers") == 0)
            options->time_exchanges = strcmp(value, "off") != 0;
        else if (strcmp(name, "--profile") != 0)
            return "no such option";
        if (!good)
            return "an option's value is not a positive number";
    }

    if (options->tracers < 2 || options->tracers > 1000)
        return "there must be from 2 to 1000 tracers";
    if (options->width == 0) {
        tile_arrange(ranks, &options->width, &options->height);
        options->width *= options->tile;
        options->height *= options->tile;
    }
    if (options->width % TILE_BLOCK || options->height % TILE_BLOCK)
        return "the grid's sides must be multiples of 8";
    return NULL;
}
