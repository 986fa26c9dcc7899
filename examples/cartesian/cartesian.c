/* cartesian: a flame in a periodic box, by multigrid, written as most MPI programs are: ranks in MPI_Cart_create's
 * order, and faces as derived datatypes. Results go to stdout, timings to stderr. */
#include "../shape.h"

enum { AXES = 3, LEVELS = 4, BLOCK = 64, SPECIES = 4, CYCLES = 7, SWEEPS = 2 };
/* The chemistry takes more substeps towards the middle of the first axis, which makes the load uneven. */
enum { FEWEST_SUBSTEPS = 36, MOST_SUBSTEPS = 180 };

struct level {
    int cells[AXES];
    /* For each axis: the lower halo, the first and the last layer of cells, and the upper halo. */
    MPI_Datatype layers[AXES][4];
    double diffusion, *u, *next, *rhs;
};

static struct level levels[LEVELS];
static MPI_Comm grid;
static int shape[AXES] = {1, 1, 1}, place[AXES], neighbours[AXES][2], rank;
/* Counts of exchanges, and of the messages and bytes that have left this rank's sixteen. */
static double traffic[3];

static void build_level(struct level *level, const int *blocks, int depth)
{
    int *cells = level->cells, whole[AXES];
    for (int axis = 0; axis < AXES; axis++)
        whole[axis] = 2 + (cells[axis] = BLOCK * blocks[axis] / shape[axis] >> depth);
    for (int axis = 0; axis < AXES; axis++)
        for (int layer = 0; layer < 4; layer++) {
            int size[AXES] = {cells[0], cells[1], cells[2]}, start[AXES] = {1, 1, 1};
            size[axis] = 1;
            start[axis] = layer < 2 ? layer : cells[axis] + layer - 2;
            MPI_Type_create_subarray(AXES, whole, size, start, MPI_ORDER_FORTRAN, MPI_DOUBLE, &level->layers[axis][layer]);
            MPI_Type_commit(&level->layers[axis][layer]);
        }
    level->diffusion = 64.0 / (1 << 2 * depth);
    level->u = new_array(volume(cells));
    level->next = new_array(volume(cells));
    level->rhs = new_array(volume(cells));
}

static int longest_first(const void *one, const void *other) { return *(const int *)other - *(const int *)one; }

/* The box has a block for each of `count` ranks. Fewer ranks take several blocks each. */
static void decompose(int count, int ranks)
{
    int blocks[AXES] = {1, 1, 1};
    arrange(count, AXES, blocks);
    /* As MPI_Dims_create would, whose factors differ between MPIs. */
    qsort(blocks, AXES, sizeof *blocks, longest_first);
    memcpy(shape, blocks, sizeof shape);
    coarsen(count / ranks, AXES, shape);
    MPI_Cart_create(MPI_COMM_WORLD, AXES, shape, (int[]){1, 1, 1}, 0, &grid);
    MPI_Cart_coords(grid, rank, AXES, place);
    for (int axis = 0; axis < AXES; axis++)
        MPI_Cart_shift(grid, axis, 1, &neighbours[axis][0], &neighbours[axis][1]);
    for (int depth = 0; depth < LEVELS; depth++)
        build_level(&levels[depth], blocks, depth);
}

static void exchange(struct level *level)
{
    MPI_Request requests[4 * AXES], *request = requests;
    MPI_Status statuses[4 * AXES];
    for (int axis = 0; axis < AXES; axis++)
        for (int side = 0; side < 2; side++) {
            int peer = neighbours[axis][side], bytes;
            MPI_Irecv(level->u, 1, level->layers[axis][3 * side], peer, 2 * axis + 1 - side, grid, request++);
            MPI_Isend(level->u, 1, level->layers[axis][1 + side], peer, 2 * axis + side, grid, request++);
            MPI_Type_size(level->layers[axis][0], &bytes);
            traffic[1] += peer / 16 != rank / 16;
            traffic[2] += peer / 16 != rank / 16 ? bytes : 0;
        }
    MPI_Waitall(4 * AXES, requests, statuses);
    traffic[0]++;
}

/* Puts into `next` so much of `u`, plus so much of the residual. */
static void relax(struct level *level, double kept, double weight)
{
    exchange(level);
    const int cells[AXES] = {level->cells[0], level->cells[1], level->cells[2]};
    const size_t row = at(cells, 0, 1, 0), plane = at(cells, 0, 0, 1);
    const double *u = level->u, diffusion = level->diffusion;
    EACH(cells) {
        size_t i = at(cells, x, y, z);
        double around = u[i - 1] + u[i + 1] + u[i - row] + u[i + row] + u[i - plane] + u[i + plane];
        level->next[i] = kept * u[i] + weight * (level->rhs[i] - u[i] + diffusion * (around - 6 * u[i]));
    }
}

static void sweep(struct level *level)
{
    for (int count = 0; count < SWEEPS; count++) {
        relax(level, 1, 0.8 / (1 + 6 * level->diffusion));
        double *old = level->u;
        level->u = level->next;
        level->next = old;
    }
}

static void v_cycle(struct level *level)
{
    struct level *coarse = level + 1;
    sweep(level);
    relax(level, 0, 1);
    if (coarse < levels + LEVELS) {
#define ABOVE at(coarse->cells, (x + 1) / 2, (y + 1) / 2, (z + 1) / 2)
        memset(coarse->u, 0, volume(coarse->cells) * sizeof(double));
        memset(coarse->rhs, 0, volume(coarse->cells) * sizeof(double));
        EACH(level->cells)
            coarse->rhs[ABOVE] += level->next[at(level->cells, x, y, z)] / 8;
        v_cycle(coarse);
        EACH(level->cells)
            level->u[at(level->cells, x, y, z)] += 0.5 * coarse->u[ABOVE];
    }
    sweep(level);
}

static uint64_t name_of(int x, int y, int z)
{
    const int *cells = levels[0].cells;
    return mix_place((uint64_t)(place[2] * cells[2] + z) << 20, place[0] * cells[0] + x, place[1] * cells[1] + y);
}

/* The species follow a chaotic map that the temperature steers, and give off heat. */
static void burn(double (*species)[SPECIES])
{
    const int *cells = levels[0].cells, length = shape[0] * cells[0];
    EACH(cells) {
        size_t i = at(cells, x, y, z);
        int from_middle = abs(2 * (place[0] * cells[0] + x) - length);
        int substeps = MOST_SUBSTEPS - (MOST_SUBSTEPS - FEWEST_SUBSTEPS) * from_middle / length;
        double heat = levels[0].u[i], rate = 3.99 - 0.09 / (1 + heat * heat), mixture[SPECIES];
        memcpy(mixture, species[i], sizeof mixture);
        while (substeps--)
            for (int kind = 0; kind < SPECIES; kind++)
                mixture[kind] *= rate * (1 - mixture[kind]);
        memcpy(species[i], mixture, sizeof mixture);
        levels[0].rhs[i] = heat / 2 + mixture[0] - mixture[1] + mixture[2] - mixture[3];
    }
}

static void simulate(struct options options, int ranks)
{
    decompose(options.grid_for, ranks);
    const int *cells = levels[0].cells;
    double(*species)[SPECIES] = (void *)new_array(SPECIES * volume(cells));
    EACH(cells)
        for (int kind = 0; kind < SPECIES; kind++)
            species[at(cells, x, y, z)][kind] = 0.5 + 0.4 * noise(mix_place(name_of(x, y, z), options.seed, kind));
    uint64_t trajectory = 0;
    double start = MPI_Wtime();
    for (int step = 1; step <= options.steps; step++) {
        exchange(levels);
        burn(species);
        for (int count = 0; count < CYCLES; count++) {
            v_cycle(levels);
            uint64_t own = 0, all;
            EACH(cells)
                own += mix_double(name_of(x, y, z), levels[0].u[at(cells, x, y, z)]);
            MPI_Allreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, grid);
            trajectory = mix(trajectory, all);
        }
        report(&options, rank, step, trajectory);
    }
    double seconds = MPI_Wtime() - start, sums[3], share = 16.0 / ranks / options.steps;
    MPI_Reduce(traffic, sums, 3, MPI_DOUBLE, MPI_SUM, 0, grid);
    if (rank == 0)
        fprintf(stderr,
                "cartesian: %d steps on %d ranks in %.3f s; in a step's %.0f exchanges, each 16 ranks sent others %.0f "
                "messages and %.1f MB\n",
                options.steps, ranks, seconds, traffic[0] / options.steps, share * sums[1], 1e-6 * share * sums[2]);
    for (int index = 0; index < LEVELS * AXES * 4; index++)
        MPI_Type_free(&levels[index / 4 / AXES].layers[index / 4 % AXES][index % 4]);
}

int main(int argc, char **argv)
{
    return run_shape(argc, argv, &rank, simulate);
}
