// Makes outcomes as fast as it can pass them on, and seldom waits for anything to be recorded.
//
//     relay ROUNDS PAUSE_MS racing|fixed|flood [TAP_ADDRESS TAP_PORT]
//
// Every payload is drawn from `history`, which takes in each clock reading, each match and each
// payload received. So at any moment the survivors depend on outcomes that are microseconds old.
// Every third rank has no outcomes of its own, and only hands on what others' have caused. With
// `fixed` no rank has any, and with `flood` all have more than survivors can keep. One line of the record stands for BATCH messages of a channel.
#define _GNU_SOURCE
#include <inttypes.h>
#include <mpi.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "record.h"
#include "tap.h"

enum { STEPS = 12, FAN = 2, BATCH = 64, WORDS = 40000, FLOOD = 2000 };

struct channel {
    long count;
    uint64_t digest;
};

static int rank, size, racing;
static uint64_t history, outgoing[FAN][WORDS], incoming[FAN][WORDS];
static struct channel *sent, *got;

static void write_down(char kind, int peer, struct channel *channel) {
    note("%c %d 0 %ld %" PRIx64, kind, peer, channel->count, channel->digest);
}

static void count(char kind, int peer, struct channel *channel, const uint64_t *words, int length) {
    channel->digest = mix(channel->digest ^ digest(words, length * 8));
    if (++channel->count % BATCH == 0) write_down(kind, peer, channel);
}

static void read_a_clock(void) {
    struct timespec now;
    if (!racing) return;
    clock_gettime(history % 2 ? CLOCK_REALTIME : CLOCK_MONOTONIC, &now);
    history = mix(history ^ now.tv_nsec ^ bits(MPI_Wtime()));
}

static void received(int box, MPI_Status *status) {
    int length, peer = status->MPI_SOURCE;
    MPI_Get_count(status, MPI_UINT64_T, &length);
    count('R', peer, &got[peer], incoming[box], length);
    history = mix(history ^ incoming[box][0] ^ peer);
    read_a_clock();
}

// Mostly a neighbour, so that news of an outcome takes several hops to reach everyone.
static int shift(long step, int k) {
    uint64_t draw = mix(step / 50 * FAN + k);
    return draw % 3 ? 1 : 1 + (draw >> 8) % (size - 1);
}

static void exchange(long step) {
    MPI_Request sends[FAN], receives[FAN];
    MPI_Status statuses[FAN], in_order[FAN];
    for (int k = 0; k < FAN; k++) {
        read_a_clock();
        int to = (rank + shift(step, k)) % size, length = 1 + (history >> 16) % (history % 499 ? 8 : WORDS);
        for (int at = 0; at < length; at++) outgoing[k][at] = mix(history + at + k);
        count('S', to, &sent[to], outgoing[k], length);
        MPI_Isend(outgoing[k], length, MPI_UINT64_T, to, 0, MPI_COMM_WORLD, &sends[k]);
    }
    for (int k = 0; k < FAN; k++) {
        int from = racing ? MPI_ANY_SOURCE : (rank + size - shift(step, k)) % size;
        MPI_Irecv(incoming[k], WORDS, MPI_UINT64_T, from, 0, MPI_COMM_WORLD, &receives[k]);
    }
    for (int k = 0; k < FAN; k++) {
        int which = k, done = 0;
        // A few polls, whose number counts, and then a wait.
        for (int polls = 0; racing && polls < 3 && !done; polls++) {
            MPI_Testany(FAN, receives, &which, &done, statuses);
            history = mix(history + done);
        }
        if (!done && racing) MPI_Waitany(FAN, receives, &which, statuses);
        if (!racing) MPI_Wait(&receives[k], statuses);
        history = mix(history + which);
        in_order[which] = statuses[0];
    }
    // Receives match in the order of posting, so that is the order in which they are counted.
    for (int k = 0; k < FAN; k++) received(k, &in_order[k]);
    MPI_Waitall(FAN, sends, statuses);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argc < 4) MPI_Abort(MPI_COMM_WORLD, 2);
    int flood = !strcmp(argv[3], "flood");
    racing = flood || (!strcmp(argv[3], "racing") && rank % 3 != 2);
    long rounds = atol(argv[1]), round;
    uint64_t state = history = rank;
    sent = calloc(size, sizeof *sent);
    got = calloc(size, sizeof *got);
    char name[40];
    static char buffer[1 << 18];
    snprintf(name, sizeof name, "record.%d", rank);
    if (!(record = fopen(name, "w"))) MPI_Abort(MPI_COMM_WORLD, 4);
    setvbuf(record, buffer, _IOFBF, sizeof buffer);
    note("B %d", size);

    for (round = 0; round < rounds; round++) {
        note("O %" PRIx64, history);
        note("N %ld", round);
        if (argc > 5) tap(argv[4], atoi(argv[5]), rank, round, chain);
        usleep(atoi(argv[2]) * 1000);
        for (int reading = 0; flood && reading < FLOOD; reading++) read_a_clock();
        for (long step = round * STEPS; step < (round + 1) * STEPS; step++) exchange(step);
        if ((round + 37 * rank) % 400 == 0) {
            note("P %ld", round);
            printf("say %d %ld %08x\n", rank, round, chain);
            fflush(stdout);
        }
        if (round % 100 == 99) {
            double term = (double)(history >> 20) / 3, sum;
            MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
            note("A %" PRIx64 " %" PRIx64, bits(term), bits(sum));
            uint64_t own = mix(state + round + rank);
            MPI_Allreduce(&own, &state, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
            if (rank == 0) printf("result %ld %" PRIx64 "\n", round, state);
            int stop = rank == 0 && rounds == 1000000000 && access("stop", F_OK) == 0;
            MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
            if (stop) rounds = round + 1;
        }
    }
    for (int peer = 0; peer < size; peer++) write_down('S', peer, &sent[peer]);
    for (int peer = 0; peer < size; peer++) write_down('R', peer, &got[peer]);
    note("E %ld", round);
    fclose(record);
    MPI_Finalize();
}
