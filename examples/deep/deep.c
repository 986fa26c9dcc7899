/* deep: reaction and diffusion in a periodic box, with multigrid on a three-dimensional decomposition.
 * Coarse levels are gathered onto ever fewer ranks. Results go to stdout, timings to stderr. */
#include <inttypes.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../shape.h"

enum { AXES = 3, LEVELS = 7, BLOCK = 64, SMALLEST_BLOCK = 8, SPECIES = 4, CYCLES = 2, REACTION_STEPS = 20 };
/* Sixteen consecutive ranks form a patch of this shape. */
static const int PATCH[AXES] = {4, 2, 2};

struct level {
    int ranks[AXES];  /* How many ranks share each axis. */
    int stride[AXES]; /* Every stride-th rank of the finest level takes part. */
    int cells[AXES];  /* Of one rank. Arrays have a halo of one cell besides. */
    bool is_mine;
    double diffusion, *u, *next, *rhs;
};

static struct level levels[LEVELS];
static int place[AXES], patch[AXES], rank;
static double sent;

static int rank_at(const int *where)
{
    int outer = 0, inner = 0;
    for (int axis = AXES - 1; axis >= 0; axis--) {
        int count = levels[0].ranks[axis], coordinate = (where[axis] + count) % count;
        outer = outer * (count / patch[axis]) + coordinate / patch[axis];
        inner = inner * patch[axis] + coordinate % patch[axis];
    }
    return outer * patch[0] * patch[1] * patch[2] + inner;
}

/* The grid has a block for each of `blocks` ranks. Fewer ranks take several blocks each. */
static void decompose(int blocks, int ranks)
{
    int grid[AXES] = {1, 1, 1}, *shape = levels[0].ranks;
    bool has_patches = blocks % 16 == 0;
    if (has_patches)
        memcpy(grid, PATCH, sizeof grid);
    arrange(has_patches ? blocks / 16 : blocks, AXES, grid);
    memcpy(shape, grid, sizeof grid);
    coarsen(blocks / ranks, AXES, shape);
    for (int axis = 0; axis < AXES; axis++) {
        patch[axis] = has_patches && ranks == blocks ? PATCH[axis] : 1;
        levels[0].stride[axis] = 1;
        levels[0].cells[axis] = BLOCK * grid[axis] / shape[axis];
    }
    EACH(shape)
        if (rank_at((int[]){x - 1, y - 1, z - 1}) == rank)
            memcpy(place, (int[]){x - 1, y - 1, z - 1}, sizeof place);
}

static void build_levels(void)
{
    for (struct level *level = levels; level < levels + LEVELS; level++) {
        level->is_mine = true;
        level->diffusion = level == levels ? 400 : level[-1].diffusion / 4;
        for (int axis = 0; axis < AXES && level > levels; axis++) {
            int half = level[-1].cells[axis] / 2;
            int group = half < SMALLEST_BLOCK ? smallest_factor(level[-1].ranks[axis]) : 1;
            level->ranks[axis] = level[-1].ranks[axis] / group;
            level->stride[axis] = level[-1].stride[axis] * group;
            level->cells[axis] = half * group;
            level->is_mine &= place[axis] % level->stride[axis] == 0;
        }
        if (level->is_mine) {
            level->u = new_array(volume(level->cells));
            level->next = new_array(volume(level->cells));
            level->rhs = new_array(volume(level->cells));
        }
    }
}

/* Copies between a packed buffer and the box of `size` cells that begins at `from`. */
static void copy_box(const int *cells, double *array, const int *from, const int *size, double *buffer, bool packs)
{
    EACH(size) {
        double *cell = &array[at(cells, from[0] + x - 1, from[1] + y - 1, from[2] + z - 1)];
        *(packs ? buffer : cell) = *(packs ? cell : buffer);
        buffer++;
    }
}

static void exchange(const struct level *level)
{
    static double *out[2 * AXES], *in[2 * AXES];
    MPI_Request requests[4 * AXES];
    int size[2 * AXES][AXES], halo[2 * AXES][AXES];
    for (int side = 0; side < 2 * AXES; side++) {
        int axis = side / 2, up = side % 2, edge[AXES] = {1, 1, 1}, where[AXES];
        if (!out[side]) {
            out[side] = new_array(volume(levels[0].cells) / (size_t)levels[0].cells[axis]);
            in[side] = new_array(volume(levels[0].cells) / (size_t)levels[0].cells[axis]);
        }
        memcpy(where, place, sizeof where);
        memcpy(size[side], level->cells, sizeof where);
        memcpy(halo[side], edge, sizeof where);
        where[axis] += up ? level->stride[axis] : -level->stride[axis];
        size[side][axis] = 1;
        edge[axis] = up ? level->cells[axis] : 1;
        halo[side][axis] = up ? level->cells[axis] + 1 : 0;
        int count = size[side][0] * size[side][1] * size[side][2], peer = rank_at(where);
        copy_box(level->cells, level->u, edge, size[side], out[side], true);
        MPI_Irecv(in[side], count, MPI_DOUBLE, peer, side ^ 1, MPI_COMM_WORLD, &requests[2 * side]);
        MPI_Isend(out[side], count, MPI_DOUBLE, peer, side, MPI_COMM_WORLD, &requests[2 * side + 1]);
        sent += 8.0 * count;
    }
    MPI_Status statuses[4 * AXES];
    MPI_Waitall(4 * AXES, requests, statuses);
    for (int side = 0; side < 2 * AXES; side++)
        copy_box(level->cells, level->u, halo[side], size[side], in[side], false);
}

/* Leaves in `next` what `u` lacks of solving u - diffusion * laplacian(u) = rhs. */
static void find_residual(const struct level *level)
{
    size_t row = at(level->cells, 0, 1, 0), plane = at(level->cells, 0, 0, 1);
    const double *u = level->u;
    exchange(level);
    EACH(level->cells) {
        size_t i = at(level->cells, x, y, z);
        double around = u[i - 1] + u[i + 1] + u[i - row] + u[i + row] + u[i - plane] + u[i + plane];
        level->next[i] = level->rhs[i] - u[i] + level->diffusion * (around - 6 * u[i]);
    }
}

static void smooth(const struct level *level)
{
    double weight = 0.8 / (1 + 6 * level->diffusion);
    find_residual(level);
    EACH(level->cells)
        level->u[at(level->cells, x, y, z)] += weight * level->next[at(level->cells, x, y, z)];
}

/* Gathers each rank's `part` into the coarse level's right-hand side, or scatters its solution into them. */
static void regroup(const struct level *fine, const int *size, double *part, bool gathers)
{
    const struct level *coarse = fine + 1;
    int group[AXES], where[AXES], count = size[0] * size[1] * size[2], tag = 2 * AXES;
    for (int axis = 0; axis < AXES; axis++) {
        group[axis] = coarse->stride[axis] / fine->stride[axis];
        where[axis] = place[axis] - place[axis] % coarse->stride[axis];
    }
    if (!coarse->is_mine) {
        if (gathers)
            MPI_Send(part, count, MPI_DOUBLE, rank_at(where), tag, MPI_COMM_WORLD);
        else
            MPI_Recv(part, count, MPI_DOUBLE, rank_at(where), tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        return;
    }
    double *other = new_array((size_t)count);
    EACH(group) {
        int index[AXES] = {x - 1, y - 1, z - 1}, from[AXES];
        for (int axis = 0; axis < AXES; axis++) {
            where[axis] = place[axis] + index[axis] * fine->stride[axis];
            from[axis] = 1 + index[axis] * size[axis];
        }
        int peer = rank_at(where);
        if (gathers && peer != rank)
            MPI_Recv(other, count, MPI_DOUBLE, peer, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        copy_box(coarse->cells, gathers ? coarse->rhs : coarse->u, from, size, peer == rank ? part : other, !gathers);
        if (!gathers && peer != rank)
            MPI_Send(other, count, MPI_DOUBLE, peer, tag, MPI_COMM_WORLD);
    }
    free(other);
}

static void cycle(struct level *level)
{
    smooth(level);
    if (level < levels + LEVELS - 1) {
        int half[AXES] = {level->cells[0] / 2, level->cells[1] / 2, level->cells[2] / 2};
        double *part = new_array((size_t)half[0] * (size_t)half[1] * (size_t)half[2]);
#define PARENT part[((size_t)(z - 1) / 2 * (size_t)half[1] + (size_t)(y - 1) / 2) * (size_t)half[0] + (size_t)(x - 1) / 2]
        find_residual(level);
        EACH(level->cells)
            PARENT += level->next[at(level->cells, x, y, z)] / 8;
        regroup(level, half, part, true);
        if (level[1].is_mine) {
            memset(level[1].u, 0, volume(level[1].cells) * sizeof(double));
            cycle(level + 1);
        }
        regroup(level, half, part, false);
        EACH(level->cells)
            level->u[at(level->cells, x, y, z)] += 0.5 * PARENT;
        free(part);
    }
    smooth(level);
}

static uint64_t cell_number(int x, int y, int z)
{
    const int *cells = levels[0].cells;
    return (uint64_t)(place[2] * cells[2] + z) << 40 | (uint64_t)(place[1] * cells[1] + y) << 20 |
           (uint64_t)(place[0] * cells[0] + x);
}

/* Each species follows a chaotic map that the diffusing field steers, and together they are that field's source. */
static void react(double *const *species)
{
    struct level *fine = levels;
    EACH(fine->cells) {
        size_t i = at(fine->cells, x, y, z);
        double rate = 3.9 + 0.09 / (1 + fine->u[i] * fine->u[i]), amounts[SPECIES];
        for (int kind = 0; kind < SPECIES; kind++)
            amounts[kind] = species[kind][i];
        for (int step = 0; step < REACTION_STEPS; step++)
            for (int kind = 0; kind < SPECIES; kind++)
                amounts[kind] = rate * amounts[kind] * (1 - amounts[kind]);
        fine->rhs[i] = fine->u[i] / 2;
        for (int kind = 0; kind < SPECIES; kind++)
            fine->rhs[i] += (species[kind][i] = amounts[kind]) - 0.5;
    }
}

/* A sum of hashes is the same in any order, and so on any MPI and any number of ranks. */
static uint64_t hash_field(const double *field)
{
    uint64_t own = 0, all, bits;
    EACH(levels[0].cells) {
        memcpy(&bits, &field[at(levels[0].cells, x, y, z)], sizeof bits);
        own += mix(cell_number(x, y, z), bits);
    }
    MPI_Allreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    return all;
}

static void run(struct options options, int ranks)
{
    double *species[SPECIES];
    decompose(options.grid_for, ranks);
    build_levels();
    for (int kind = 0; kind < SPECIES; kind++) {
        species[kind] = new_array(volume(levels[0].cells));
        EACH(levels[0].cells) {
            uint64_t draw = mix(mix((uint64_t)options.seed, (uint64_t)kind), cell_number(x, y, z));
            species[kind][at(levels[0].cells, x, y, z)] = 0.1 + 0.8 * 0x1p-53 * (double)(draw >> 11);
        }
    }
    uint64_t trajectory = 0;
    double start = MPI_Wtime();
    for (int step = 1; step <= options.steps; step++) {
        react(species);
        for (int count = 0; count < CYCLES; count++) {
            cycle(levels);
            trajectory = mix(trajectory, hash_field(levels[0].u));
        }
        report(&options, rank, step, trajectory);
    }
    double seconds = MPI_Wtime() - start;
    if (rank == 0)
        fprintf(stderr, "deep: %d steps on %d ranks in %.3f s; each 16 ranks sent about %.1f MB/s\n", options.steps,
                ranks, seconds, 16e-6 * sent / seconds);
}

int main(int argc, char **argv)
{
    return run_shape(argc, argv, &rank, run);
}
