/* Jacobi sweeps read only old values, so the result does not depend on where tiles meet. */
#include "multigrid.h"

#include <string.h>

/* Four cells of the coarsest level span many times WAVE_SPEED, so a few sweeps solve it. */
enum { COARSEST_SWEEPS = 2, MAX_CYCLES = 30 };

#define JACOBI_WEIGHT 0.8

static void tie_finest(struct level *level, const struct field *wet)
{
    const double *w = wet->cells;
    memcpy(level->area.cells, w, wet->plane * sizeof(double));
    for (int y = -1; y < wet->height; y++)
        for (int x = -1; x < wet->width; x++) {
            int c = field_at(wet, x, y);
            level->east.cells[c] = WAVE_SPEED * WAVE_SPEED * w[c] * w[c + 1];
            level->north.cells[c] = WAVE_SPEED * WAVE_SPEED * w[c] * w[c + wet->row];
        }
}

/* The sum of the four fine cells that make up coarse cell (x, y). */
static double gather(const struct field *fine, int x, int y)
{
    const double *cell = fine->cells + field_at(fine, 2 * x, 2 * y);
    return cell[0] + cell[1] + cell[fine->row] + cell[fine->row + 1];
}

static void tie_coarse(struct level *coarse, const struct level *fine)
{
    const struct field *shape = &coarse->area, *east = &fine->east, *north = &fine->north;
    for (int y = -1; y < shape->height; y++)
        for (int x = -1; x < shape->width; x++) {
            int c = field_at(shape, x, y), corner = field_at(east, 2 * x + 1, 2 * y + 1);
            if (y >= 0)
                coarse->east.cells[c] = 0.5 * (east->cells[corner] + east->cells[corner - east->row]);
            if (x >= 0)
                coarse->north.cells[c] = 0.5 * (north->cells[corner] + north->cells[corner - 1]);
            if (x >= 0 && y >= 0)
                coarse->area.cells[c] = gather(&fine->area, x, y);
        }
}

static void invert_diagonal(struct level *level)
{
    const struct field *shape = &level->area;
    const double *east = level->east.cells, *north = level->north.cells;
    for (int y = 0; y < shape->height; y++)
        for (int x = 0; x < shape->width; x++) {
            int c = field_at(shape, x, y);
            double diagonal = level->area.cells[c] + east[c] + east[c - 1] + north[c] + north[c - shape->row];
            level->relaxation.cells[c] = diagonal > 0 ? JACOBI_WEIGHT / diagonal : 0;
        }
}

void multigrid_init(struct multigrid *multigrid, const struct field *wet)
{
    for (int depth = 0; depth < GRID_LEVELS; depth++) {
        struct level *level = &multigrid->level[depth];
        struct field *fields[] = {&level->solution, &level->source, &level->residual,  &level->area,
                                  &level->east,     &level->north,  &level->relaxation};
        for (size_t i = 0; i < sizeof fields / sizeof *fields; i++)
            *fields[i] = field_new(wet->width >> depth, wet->height >> depth, 1);
        if (depth == 0)
            tie_finest(level, wet);
        else
            tie_coarse(level, level - 1);
        invert_diagonal(level);
    }
}

static void find_residual(struct level *level)
{
    const struct field *shape = &level->solution;
    const double *p = shape->cells, *east = level->east.cells, *north = level->north.cells;
    int row = shape->row;
    for (int y = 0; y < shape->height; y++)
        for (int x = 0, c = field_at(shape, 0, y); x < shape->width; x++, c++)
            level->residual.cells[c] = level->source.cells[c] - level->area.cells[c] * p[c] +
                                       east[c] * (p[c + 1] - p[c]) + east[c - 1] * (p[c - 1] - p[c]) +
                                       north[c] * (p[c + row] - p[c]) + north[c - row] * (p[c - row] - p[c]);
}

static void sweep(struct level *level, struct exchange *exchange)
{
    find_residual(level);
    for (size_t c = 0; c < level->solution.plane; c++)
        level->solution.cells[c] += level->relaxation.cells[c] * level->residual.cells[c];
    exchange_halo(exchange, &level->solution);
}

static void restrict_residual(struct level *coarse, struct level *fine)
{
    find_residual(fine);
    memset(coarse->solution.cells, 0, coarse->solution.plane * sizeof(double));
    for (int y = 0; y < coarse->source.height; y++)
        for (int x = 0; x < coarse->source.width; x++)
            coarse->source.cells[field_at(&coarse->source, x, y)] = gather(&fine->residual, x, y);
}

/* Corrects the halo as well, which saves an exchange. */
static void correct(struct field *fine, const struct field *coarse)
{
    for (int y = -1; y <= fine->height; y++)
        for (int x = -1; x <= fine->width; x++)
            fine->cells[field_at(fine, x, y)] += coarse->cells[field_at(coarse, (x + 2) / 2 - 1, (y + 2) / 2 - 1)];
}

static void v_cycle(struct level *level, int levels_below, struct exchange *exchange)
{
    if (levels_below == 0) {
        for (int i = 0; i < COARSEST_SWEEPS; i++)
            sweep(level, exchange);
        return;
    }
    sweep(level, exchange);
    restrict_residual(level + 1, level);
    v_cycle(level + 1, levels_below - 1, exchange);
    correct(&level->solution, &level[1].solution);
    sweep(level, exchange);
}

static bool converged(struct level *level, struct exchange *exchange, double tolerance)
{
    struct exact squares[2] = {0};
    find_residual(level);
    for (int y = 0; y < level->source.height; y++)
        for (int x = 0, c = field_at(&level->source, 0, y); x < level->source.width; x++, c++) {
            exact_add(&squares[0], level->residual.cells[c] * level->residual.cells[c]);
            exact_add(&squares[1], level->source.cells[c] * level->source.cells[c]);
        }
    exchange_sums(exchange, squares, 2);
    return exact_value(&squares[0]) <= tolerance * tolerance * exact_value(&squares[1]);
}

int multigrid_solve(struct multigrid *multigrid, struct exchange *exchange, double tolerance)
{
    int cycles = 0;
    do {
        v_cycle(multigrid->level, GRID_LEVELS - 1, exchange);
        cycles++;
    } while (!converged(multigrid->level, exchange, tolerance) && cycles < MAX_CYCLES);
    return cycles;
}
