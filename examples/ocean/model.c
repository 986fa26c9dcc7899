/* Only +, -, *, / and sqrt are used, which every processor rounds alike. Cells and steps have length 1. */
#include "model.h"

#include <math.h>
#include <string.h>

#include "noise.h"

#define SHORELINE 0.4 /* Leaves about a fifth of the grid dry. */
#define CORIOLIS 0.02
#define BUOYANCY 0.01
#define FRICTION 0.03
#define WIND 0.05
#define RESTORING 0.01
#define SURFACE_MEMORY 0.9

enum { LAND_SEED = 1, STATE_SEED, WIND_SEED, HASH_SEED };

static uint64_t seed_for(const struct model *model, int purpose)
{
    return mix(mix(model->options->seed, purpose), model->step);
}

static void fill_state(struct model *model)
{
    const struct tile *tile = model->tile;
    for (int f = 0; f < model->fields; f++)
        for (int layer = 0; layer < model->options->layers; layer++) {
            uint64_t seed = mix_place(seed_for(model, STATE_SEED), f, layer);
            double *cells = field_layer(&model->field[f], layer), size = f < HEAT ? 0.05 : 1;
            for (int y = 0; y < tile->height; y++)
                for (int x = 0; x < tile->width; x++)
                    cells[field_at(&model->wet, x, y)] = size * noise(mix_place(seed, tile->x + x, tile->y + y));
        }
}

void model_init(struct model *model, const struct options *options, const struct tile *tile,
                struct exchange *exchange)
{
    int width = tile->width, height = tile->height;
    *model = (struct model){.options = options, .tile = tile, .fields = HEAT + options->tracers};
    model->field = allocate(model->fields, sizeof(struct field));
    for (int f = 0; f < model->fields; f++)
        model->field[f] = field_new(width, height, options->layers);
    model->old = field_new(width, height, model->fields);
    model->old_above = field_new(width, height, model->fields);
    struct field *planes[] = {&model->wet,       &model->pressure,   &model->wind,
                              &model->flow_east, &model->flow_north, &model->column_heat};
    for (size_t i = 0; i < sizeof planes / sizeof *planes; i++)
        *planes[i] = field_new(width, height, 1);

    for (int y = 0; y < height; y++)
        for (int x = 0; x < width; x++)
            model->wet.cells[field_at(&model->wet, x, y)] =
                smooth_noise(seed_for(model, LAND_SEED), tile->x + x, tile->y + y, options->tile) < SHORELINE;
    exchange_halo(exchange, &model->wet);
    multigrid_init(&model->surface, &model->wet);
    fill_state(model);
}

static double density(double heat, double salt)
{
    return salt * (0.8 + 0.02 * salt) - heat * (0.2 + heat * (0.05 - 0.004 * heat) + 0.01 * salt);
}

/* How much of each neighbour's difference a cell takes on. They are positive and sum to less than 1
 * at any speed, so no field can run away. */
struct stirring {
    double west, east, south, north, vertical;
};

static struct stirring stir(const struct model *model, int c)
{
    const double *wet = model->wet.cells;
    const double *u = field_layer(&model->old, EASTWARD), *v = field_layer(&model->old, NORTHWARD);
    int row = model->wet.row;

    /* Eddy mixing grows with the rate of strain. */
    double tension = u[c + 1] - u[c - 1] - v[c + row] + v[c - row];
    double shear = u[c + row] - u[c - row] + v[c + 1] - v[c - 1];
    double strain = sqrt(tension * tension + shear * shear);
    double eddy = 0.01 + 0.04 * strain / (1 + strain);

    /* Upwind transport. */
    double limit = 0.1 / sqrt(0.04 + u[c] * u[c] + v[c] * v[c]);
    double du = u[c] - field_layer(&model->old_above, EASTWARD)[c];
    double dv = v[c] - field_layer(&model->old_above, NORTHWARD)[c];
    double slip = du * du + dv * dv;
    return (struct stirring){
        .west = wet[c - 1] * (eddy + limit * (fabs(u[c]) + u[c])),
        .east = wet[c + 1] * (eddy + limit * (fabs(u[c]) - u[c])),
        .south = wet[c - row] * (eddy + limit * (fabs(v[c]) + v[c])),
        .north = wet[c + row] * (eddy + limit * (fabs(v[c]) - v[c])),
        .vertical = 0.01 + 0.1 * slip / (0.01 + slip),
    };
}

/* The slope of `q` along `stride`, with none across a shore. */
static double slope(const double *q, const double *wet, int c, int stride)
{
    return 0.5 * (wet[c + stride] * (q[c + stride] - q[c]) + wet[c - stride] * (q[c] - q[c - stride]));
}

/* Advances every field in one cell of sea, and returns `hash` with the new values folded in. */
static uint64_t advance_sea(struct model *model, int layer, int c, uint64_t hash)
{
    const double *wet = model->wet.cells, *pressure = model->pressure.cells;
    int row = model->wet.row;
    size_t below = layer + 1 < model->options->layers ? model->wet.plane : 0;
    struct stirring stirring = stir(model, c);
    double u = field_layer(&model->old, EASTWARD)[c], v = field_layer(&model->old, NORTHWARD)[c];
    double wind = model->wind.cells[c], drag = FRICTION * (1 + sqrt(u * u + v * v));

    for (int f = 0; f < model->fields; f++) {
        const double *q = field_layer(&model->old, f) + c;
        double *cell = field_layer(&model->field[f], layer) + c;
        double change = stirring.west * (q[-1] - *q) + stirring.east * (q[1] - *q) +
                        stirring.south * (q[-row] - *q) + stirring.north * (q[row] - *q) +
                        stirring.vertical * (field_layer(&model->old_above, f)[c] + cell[below] - 2 * *q);
        if (f == EASTWARD)
            change += CORIOLIS * v - slope(pressure, wet, c, 1) - drag * u + (layer == 0 ? WIND * wind : 0);
        else if (f == NORTHWARD)
            change += -CORIOLIS * u - slope(pressure, wet, c, row) - drag * v;
        else
            change += RESTORING * ((f + layer) % 2 ? wind - *q : -wind - *q);
        *cell = *q + change;
        hash = mix_double(hash, *cell);
    }
    model->flow_east.cells[c] += field_layer(&model->field[EASTWARD], layer)[c] / model->options->layers;
    model->flow_north.cells[c] += field_layer(&model->field[NORTHWARD], layer)[c] / model->options->layers;
    model->column_heat.cells[c] += field_layer(&model->field[HEAT], layer)[c];
    return hash;
}

/* Land only follows the weather. That is far cheaper than sea, but leaves no cell constant. */
static uint64_t advance_land(struct model *model, int layer, int c, uint64_t hash)
{
    for (int f = 0; f < model->fields; f++) {
        double *cell = field_layer(&model->field[f], layer) + c;
        *cell += RESTORING * (noise(hash) - *cell);
        hash = mix_double(hash, *cell);
    }
    return hash;
}

/* Sets the layer's old values aside, and adds its weight to the pressure. */
static void descend(struct model *model, int layer)
{
    size_t plane = model->wet.plane;
    struct field spare = model->old_above;
    model->old_above = model->old;
    model->old = spare;
    for (int f = 0; f < model->fields; f++)
        memcpy(field_layer(&model->old, f), field_layer(&model->field[f], layer), plane * sizeof(double));
    if (layer == 0)
        memcpy(model->old_above.cells, model->old.cells, model->fields * plane * sizeof(double));

    const double *heat = field_layer(&model->old, HEAT), *salt = field_layer(&model->old, SALT);
    double weight = BUOYANCY / model->options->layers;
    for (size_t c = 0; c < plane; c++)
        model->pressure.cells[c] += weight * density(heat[c], salt[c]);
}

static void advance_layer(struct model *model, int layer)
{
    const struct tile *tile = model->tile;
    uint64_t seed = mix(seed_for(model, HASH_SEED), layer);
    descend(model, layer);
    for (int y = 0; y < tile->height; y++)
        for (int x = 0, c = field_at(&model->wet, 0, y); x < tile->width; x++, c++) {
            uint64_t place = mix_place(seed, tile->x + x, tile->y + y);
            model->hash +=
                model->wet.cells[c] ? advance_sea(model, layer, c, place) : advance_land(model, layer, c, place);
        }
}

static void begin_step(struct model *model)
{
    const struct tile *tile = model->tile;
    const double *surface = model->surface.level[0].solution.cells;
    model->step++;
    model->hash = 0;
    for (size_t c = 0; c < model->wet.plane; c++) {
        model->pressure.cells[c] = WAVE_SPEED * WAVE_SPEED * surface[c];
        model->flow_east.cells[c] = model->flow_north.cells[c] = model->column_heat.cells[c] = 0;
    }
    uint64_t seed = seed_for(model, WIND_SEED);
    for (int y = 0; y < tile->height; y++)
        for (int x = 0; x < tile->width; x++)
            model->wind.cells[field_at(&model->wind, x, y)] = smooth_noise(seed, tile->x + x, tile->y + y, 12);
}

/* The surface rises where the mean flow converges. */
static void set_surface_source(struct model *model)
{
    struct level *finest = model->surface.level;
    const double *wet = model->wet.cells, *u = model->flow_east.cells, *v = model->flow_north.cells;
    int row = model->wet.row;
    for (int y = 0; y < model->wet.height; y++)
        for (int x = 0, c = field_at(&model->wet, 0, y); x < model->wet.width; x++, c++) {
            double outflow = wet[c + 1] * (u[c + 1] + u[c]) - wet[c - 1] * (u[c - 1] + u[c]) +
                             wet[c + row] * (v[c + row] + v[c]) - wet[c - row] * (v[c - row] + v[c]);
            finest->source.cells[c] = wet[c] * (SURFACE_MEMORY * finest->solution.cells[c] - 0.5 * outflow);
        }
}

static struct summary summarise(const struct model *model, struct exchange *exchange, int cycles)
{
    struct exact sums[3] = {[2] = exact_from_bits(model->hash)};
    for (int y = 0; y < model->wet.height; y++)
        for (int x = 0, c = field_at(&model->wet, 0, y); x < model->wet.width; x++, c++) {
            double u = model->flow_east.cells[c], v = model->flow_north.cells[c];
            exact_add(&sums[0], 0.5 * (u * u + v * v));
            exact_add(&sums[1], model->column_heat.cells[c]);
        }
    exchange_sums(exchange, sums, 3);
    return (struct summary){cycles, exact_value(&sums[0]), exact_value(&sums[1]), exact_bits(&sums[2])};
}

struct summary model_step(struct model *model, struct exchange *exchange)
{
    for (int f = 0; f < model->fields; f++)
        exchange_halo(exchange, &model->field[f]);
    begin_step(model);
    for (int layer = 0; layer < model->options->layers; layer++)
        advance_layer(model, layer);

    exchange_halo(exchange, &model->flow_east);
    exchange_halo(exchange, &model->flow_north);
    set_surface_source(model);
    int cycles = multigrid_solve(&model->surface, exchange, model->options->tolerance);
    return summarise(model, exchange, cycles);
}
