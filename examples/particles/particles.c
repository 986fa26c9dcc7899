/* particles: Monte Carlo transport with work handed out first come, first served. Batches pass between any two ranks,
 * a few of which get 40% of them. Every wait polls with wildcards and reads the clock. Timings go to stderr. */
#include <inttypes.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../shape.h"

enum { PARTICLES = 1024, COLLISIONS = 512, HOPS = 4, BATCHES_A_RANK = 3, CELLS = 1 << 19, RANKS_A_DEALER = 64 };
enum tag { WANTS_WORK, NO_MORE_WORK, FRESH_BATCH, PASSED_BATCH, BATCH_DONE, DEALER_DONE, STEP_DONE };

struct batch {
    uint64_t dealer, hops, particles[PARTICLES];
};

/* A send that has yet to complete. */
struct outgoing {
    struct outgoing *next;
    MPI_Request request;
    struct batch batch;
};

static int rank, ranks, step, batches, dealers;
static uint64_t seed;
static struct outgoing *outgoing;
/* Which rank tallies a collision depends on timing, but the sum over all ranks does not. */
static uint64_t tallies[CELLS];
static double waited;

static void post(int to, enum tag tag, const struct batch *batch)
{
    struct outgoing *send = malloc(sizeof *send);
    if (!send)
        MPI_Abort(MPI_COMM_WORLD, 1);
    if (batch)
        send->batch = *batch;
    MPI_Isend(&send->batch, batch ? (int)sizeof *batch : 0, MPI_BYTE, to, (int)tag, MPI_COMM_WORLD, &send->request);
    send->next = outgoing;
    outgoing = send;
}

static void reap_sends(void)
{
    for (struct outgoing **link = &outgoing, *send; (send = *link);) {
        int done;
        MPI_Test(&send->request, &done, MPI_STATUS_IGNORE);
        if (done) {
            *link = send->next;
            free(send);
        } else {
            link = &send->next;
        }
    }
}

static MPI_Status await_message(struct batch *batch)
{
    MPI_Status status;
    int found = 0;
    for (double before = MPI_Wtime(), now; !found; before = now) {
        MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, &status);
        reap_sends();
        now = MPI_Wtime();
        waited += now - before;
    }
    MPI_Recv(batch, sizeof *batch, MPI_BYTE, status.MPI_SOURCE, status.MPI_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return status;
}

static void await_request(MPI_Request *request)
{
    int done = 0;
    for (double before = MPI_Wtime(), now; !done; before = now) {
        MPI_Test(request, &done, MPI_STATUS_IGNORE);
        reap_sends();
        now = MPI_Wtime();
        waited += now - before;
    }
}

/* One rank in 64 is crowded, and at least two are. They get 40% of all hops, counting those that are dealt. */
static int next_owner(uint64_t draw)
{
    uint64_t crowded = ranks < 128 ? 2 : (uint64_t)ranks / 64, spacing = (uint64_t)ranks / crowded;
    uint64_t which = (draw >> 32) % crowded;
    if (draw % 100 < 40 * HOPS / (HOPS - 1) && spacing > 0)
        return (int)(which * spacing + mix(seed, which) % spacing);
    return (int)((draw >> 32) % (uint64_t)ranks);
}

static void transport(struct batch *batch)
{
    for (uint64_t *particle = batch->particles; particle < batch->particles + PARTICLES; particle++) {
        for (uint64_t collision = 0; collision < COLLISIONS; collision++)
            *particle = mix(*particle, collision);
        tallies[*particle % CELLS] += *particle;
    }
    if (++batch->hops < HOPS)
        post(next_owner(batch->particles[0]), PASSED_BATCH, batch);
    else
        post((int)batch->dealer, BATCH_DONE, NULL);
}

static void deal(int to, int number)
{
    struct batch batch = {.dealer = (uint64_t)rank};
    for (uint64_t i = 0; i < PARTICLES; i++)
        batch.particles[i] = mix(mix(mix(seed, (uint64_t)step), (uint64_t)number), i);
    post(to, FRESH_BATCH, &batch);
}

/* How many of the numbers below `count` this rank looks after, if it deals. Dealers take them in turn. */
static int share_of(int count) { return (count - rank / RANKS_A_DEALER + dealers - 1) / dealers; }

/* Ends once every batch is done and every rank has been refused more, so that no message is left over. */
static void run_step(void)
{
    int dealer = rank % dealers * RANKS_A_DEALER, dealt = 0, dealers_done = 0;
    int awaited = share_of(batches) + share_of(ranks);
    bool is_refused = false, is_over = false;
    post(dealer, WANTS_WORK, NULL);
    while (!is_refused || !is_over) {
        struct batch batch;
        MPI_Status status = await_message(&batch);
        switch ((enum tag)status.MPI_TAG) {
        case WANTS_WORK:
            if (dealt < share_of(batches)) {
                deal(status.MPI_SOURCE, dealt++ * dealers + rank / RANKS_A_DEALER);
                break;
            }
            post(status.MPI_SOURCE, NO_MORE_WORK, NULL);
            /* fall through */
        case BATCH_DONE:
            if (--awaited == 0)
                post(0, DEALER_DONE, NULL);
            break;
        case NO_MORE_WORK:
            is_refused = true;
            break;
        case FRESH_BATCH:
            transport(&batch);
            post(dealer, WANTS_WORK, NULL);
            break;
        case PASSED_BATCH:
            transport(&batch);
            break;
        case DEALER_DONE:
            if (++dealers_done == dealers)
                post(0, STEP_DONE, NULL);
            break;
        case STEP_DONE:
            for (int child = 4 * rank + 1; child <= 4 * rank + 4 && child < ranks; child++)
                post(child, STEP_DONE, NULL);
            is_over = true;
        }
    }
}

static uint64_t sum_tallies(void)
{
    uint64_t own = 0, all;
    MPI_Request request;
    for (uint64_t cell = 0; cell < CELLS; cell++)
        own += tallies[cell] * (2 * cell + 1);
    MPI_Iallreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &request);
    await_request(&request);
    return all;
}

int main(int argc, char **argv)
{
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    struct options options;
    bool good = read_options(argc, argv, ranks, &options);
    if (!good && rank == 0)
        fputs("usage: particles [--steps N] [--report-every N] [--seed N] [--grid-for RANKS]\n", stderr);
    seed = (uint64_t)options.seed;
    batches = BATCHES_A_RANK * options.grid_for;
    dealers = (ranks + RANKS_A_DEALER - 1) / RANKS_A_DEALER;

    uint64_t trajectory = 0;
    double start = MPI_Wtime();
    for (step = 1; good && step <= options.steps; step++) {
        run_step();
        trajectory = mix(trajectory, sum_tallies());
        report(&options, rank, step, trajectory);
    }
    while (outgoing)
        reap_sends();
    double seconds = MPI_Wtime() - start;
    if (good && rank == 0)
        fprintf(stderr, "particles: %d steps on %d ranks in %.3f s, of which rank 0 waited %.0f%%\n", options.steps,
                ranks, seconds, 100 * waited / seconds);
    MPI_Finalize();
    return good ? 0 : 2;
}
