/* ocean: an ordinary MPI program that knows nothing of faults. Results go to stdout, timings to stderr. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>

#include "model.h"
#include "noise.h"

static void report_rates(const struct model *model, const struct exchange *exchange, int ranks, double seconds)
{
    const struct options *options = model->options;
    const struct tile *tile = model->tile;
    int group = options->ranks_per_machine;
    enum { STATE, SENT, LEAVING, WAITED, FIGURES };
    double own[FIGURES] = {0}, total[FIGURES];
    own[STATE] = 8.0 * model->fields * options->layers * tile->width * tile->height;
    own[WAITED] = exchange->seconds;
    for (int side = 0; side < SIDES; side++) {
        own[SENT] += (double)exchange->sent[side];
        if (tile->neighbour[side] / group != tile->rank / group)
            own[LEAVING] += (double)exchange->sent[side];
    }
    MPI_Reduce(own, total, FIGURES, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
    if (tile->rank != 0)
        return;

    double per_machine = 1e-6 * group / ranks / seconds;
    fprintf(stderr, "ocean: %d steps on %d ranks in %.3f s, with %.1f MB of state a rank\n", options->steps, ranks,
            seconds, 1e-6 * total[STATE] / ranks);
    fprintf(stderr, "ocean: %.1f reductions/s, %.0f exchanges/s; each %d ranks sent %.1f MB/s, %.1f of it to others\n",
            (double)exchange->reductions / seconds, (double)exchange->halos / seconds, group,
            total[SENT] * per_machine, total[LEAVING] * per_machine);
    if (exchange->timed)
        fprintf(stderr, "ocean: %.1f%% of the time went on exchanges\n", 100 * total[WAITED] / ranks / seconds);
}

static void run(const struct options *options, const struct tile *tile, int ranks)
{
    struct exchange exchange;
    struct model model;
    exchange_init(&exchange, tile, options);
    model_init(&model, options, tile, &exchange);
    if (tile->rank == 0)
        printf("ocean %s: %d x %d x %d cells, %d fields, seed %" PRIu64 "\n", options->profile, options->width,
               options->height, options->layers, model.fields, options->seed);

    /* The solver would converge through a wrong halo, so every step's state goes into one hash. */
    uint64_t trajectory = 0;
    double start = MPI_Wtime();
    while (model.step < options->steps) {
        struct summary summary = model_step(&model, &exchange);
        trajectory = mix(mix(trajectory, summary.hash), summary.cycles);
        if (tile->rank == 0 && (model.step % options->report_every == 0 || model.step == options->steps)) {
            printf("step %6d  cycles %2d  energy %.15e  heat %+.15e  trajectory %016" PRIx64 "\n", model.step,
                   summary.cycles, summary.energy, summary.heat, trajectory);
            fflush(stdout);
        }
    }
    report_rates(&model, &exchange, ranks, MPI_Wtime() - start);
}

int main(int argc, char **argv)
{
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);

    struct options options;
    struct tile tile;
    const char *problem = options_parse(&options, argc, argv, ranks);
    if (!problem && !tile_find(&tile, rank, ranks, options.width, options.height))
        problem = "the grid is too small for this number of ranks";
    if (!problem)
        run(&options, &tile, ranks);
    else if (rank == 0)
        fprintf(stderr, "ocean: %s\n%s", problem, options_usage);

    MPI_Finalize();
    return problem ? 2 : 0;
}
