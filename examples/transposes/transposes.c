/* transposes: a field that is swept along each of its three axes in turn, as in a spectral or ADI solver. Ranks hold
 * pencils, and turn them by an all-to-all along the rows and then the columns of their grid, so that each step sends
 * the whole state twice. Results go to stdout, timings to stderr. */
#include "../shape.h"

enum { CELLS_A_RANK = 1 << 18, SHORTEST_MIDDLE = 128, SWEEPS = 32, TOGETHER = 8 };

/* A rank's cells when it has the whole of one axis. They lie in memory with the last axis fastest. */
struct pencil {
    int start[3], size[3];
};

static int cells[3], shape[2] = {1, 1}, place[2], rank;
/* Those who swap the first axis for the middle one, and those who swap that for the last. */
static MPI_Comm teams[2];
static double *field, *outgoing, *incoming;
static size_t count;

static struct pencil pencil_along(int whole)
{
    struct pencil pencil;
    for (int axis = 0, side = 0; axis < 3; side += axis != whole, axis++) {
        pencil.size[axis] = axis == whole ? cells[axis] : cells[axis] / shape[side];
        pencil.start[axis] = axis == whole ? 0 : place[side] * pencil.size[axis];
    }
    return pencil;
}

static size_t stride_along(int whole)
{
    struct pencil pencil = pencil_along(whole);
    return (size_t)(whole < 2 ? pencil.size[2] : 1) * (size_t)(whole < 1 ? pencil.size[1] : 1);
}

/* The middle axis is shared out along either side of the grid, so both must divide it. */
static void decompose(int grid_for, int ranks)
{
    arrange(grid_for, 2, shape);
    for (cells[1] = SHORTEST_MIDDLE; cells[1] % shape[0] || cells[1] % shape[1];)
        cells[1]++;
    int width = 1;
    while (width * width * cells[1] < CELLS_A_RANK)
        width++;
    cells[0] = width * shape[0];
    cells[2] = (CELLS_A_RANK + width * cells[1] - 1) / (width * cells[1]) * shape[1];
    coarsen(grid_for / ranks, 2, shape);
    place[0] = rank / shape[1];
    place[1] = rank % shape[1];
    for (int side = 0; side < 2; side++)
        MPI_Comm_split(MPI_COMM_WORLD, place[1 - side], place[side], &teams[side]);
    count = (size_t)cells[0] * stride_along(0);
    field = new_array(count);
    outgoing = new_array(count);
    incoming = new_array(count);
}

/* Copies between a pencil and a buffer in which each of the `parts` of its whole axis lies together. */
static void sort(int whole, int parts, double *buffer, bool packs)
{
    size_t run = (size_t)(cells[whole] / parts) * stride_along(whole), runs = count / run;
    for (size_t index = 0; index < runs; index++) {
        double *own = field + index * run, *sorted = buffer + (index % (size_t)parts * runs + index) / (size_t)parts * run;
        memcpy(packs ? sorted : own, packs ? own : sorted, run * sizeof *own);
    }
}

static void transpose(int from, int to)
{
    int side = from < to ? from : to, each = (int)(count / (size_t)shape[side]);
    sort(from, shape[side], outgoing, true);
    MPI_Alltoall(outgoing, each, MPI_DOUBLE, incoming, each, MPI_DOUBLE, teams[side]);
    sort(to, shape[side], incoming, false);
}

/* Each cell follows a chaotic map, and is pulled towards the one before it on its line. Several lines go together. */
static void sweep_along(int whole)
{
    size_t stride = stride_along(whole), length = (size_t)cells[whole], lines = count / length;
    for (size_t first = 0; first < lines; first += TOGETHER) {
        size_t some = lines - first < TOGETHER ? lines - first : TOGETHER;
        double *starts[TOGETHER], carried[TOGETHER] = {0};
        for (size_t line = 0; line < some; line++)
            starts[line] = field + (first + line) / stride * stride * length + (first + line) % stride;
        for (int sweep = 0; sweep < SWEEPS; sweep++)
            for (size_t along = 0; along < length * stride; along += stride)
                for (size_t line = 0; line < some; line++) {
                    double value = starts[line][along];
                    starts[line][along] = carried[line] = 3.79 * value * (1 - value) + 0.05 * carried[line];
                }
    }
}

static uint64_t name_of(const struct pencil *pencil, size_t index)
{
    size_t row = (size_t)pencil->size[2], plane = row * (size_t)pencil->size[1];
    int first = pencil->start[0] + (int)(index / plane), middle = pencil->start[1] + (int)(index % plane / row);
    return mix(mix_place(0, first, middle), (uint64_t)pencil->start[2] + index % row);
}

static void simulate(struct options options, int ranks)
{
    decompose(options.grid_for, ranks);
    struct pencil pencil = pencil_along(0);
    for (size_t index = 0; index < count; index++)
        field[index] = 0.5 + 0.4 * noise(mix(name_of(&pencil, index), (uint64_t)options.seed));
    uint64_t trajectory = 0;
    double start = MPI_Wtime();
    for (int step = 1; step <= options.steps; step++) {
        int last = step % 2 * 2;
        transpose(2 - last, 1);
        sweep_along(1);
        transpose(1, last);
        sweep_along(last);
        uint64_t own = 0, all;
        pencil = pencil_along(last);
        for (size_t index = 0; index < count; index++)
            own += mix_double(name_of(&pencil, index), field[index]);
        MPI_Allreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        report(&options, rank, step, trajectory = mix(trajectory, all));
    }
    if (rank == 0)
        fprintf(stderr, "transposes: %d steps on %d ranks in %.3f s; each rank has %.1f MB of state\n", options.steps,
                ranks, MPI_Wtime() - start, 1e-6 * (double)(count * sizeof *field));
}

int main(int argc, char **argv)
{
    return run_shape(argc, argv, &rank, simulate);
}
