// Uses every kind of message and outcome, and writes down what it sends and receives.
//
//     witness ROUNDS PAUSE_MS THREADS MEGABYTES [TAP_ADDRESS TAP_PORT]
//
// It ends early once a file named `stop` exists. README.md describes the record. Every payload
// is drawn from the checksum of the sender's record so far, so an outcome that is replayed
// differently after a peer has seen it shows as a difference between two records. The `result`
// lines and the `field.*` files depend on ROUNDS, MEGABYTES and the number of ranks alone.
#define _GNU_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "record.h"
#include "tap.h"

enum { RING = 10, LATE, SYNCHRONOUS, NEVER };
enum { FAN = 3, SMALL = 600, LARGE = 3 << 20, LATENESS = 50 };

static int rank, size;
static unsigned char *outgoing, *incoming;
// Wildcards have a communicator to themselves, with tags below RING.
static MPI_Comm wild;

static void compose(int to, int tag, int length) {
    for (int at = 0; at < length; at += 8) {
        uint64_t word = mix((uint64_t)chain << 32 | at);
        memcpy(outgoing + at, &word, 8);
    }
    note("S %d %d %d %" PRIx64, to, tag, length, digest(outgoing, length));
}

static void post(int to, int tag, int length, MPI_Comm comm) {
    compose(to, tag, length);
    MPI_Send(outgoing, length, MPI_BYTE, to, tag, comm);
}

static void received(const void *data, MPI_Status *status) {
    int length;
    MPI_Get_count(status, MPI_BYTE, &length);
    note("R %d %d %d %" PRIx64, status->MPI_SOURCE, status->MPI_TAG, length, digest(data, length));
}

static void take(int from, int tag, MPI_Comm comm) {
    MPI_Status status;
    MPI_Recv(incoming, LARGE, MPI_BYTE, from, tag, comm, &status);
    received(incoming, &status);
}

static void pass_round_the_ring(long round) {
    uint64_t draw = mix(round * size + rank);
    int length = draw % 97 == 0 ? (draw >> 8) % LARGE : draw % 5 == 0 ? (draw >> 8) % 70000 : draw % 9;
    MPI_Status status;
    compose((rank + 1) % size, RING, length);
    MPI_Sendrecv(outgoing, length, MPI_BYTE, (rank + 1) % size, RING, incoming, LARGE, MPI_BYTE,
                 (rank + size - 1) % size, RING, MPI_COMM_WORLD, &status);
    received(incoming, &status);
}

static void take_by_probing(int way) {
    MPI_Status status;
    MPI_Message message;
    long polls = 0;
    if (way == 0) {
        MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, wild, &message, &status);
        MPI_Mrecv(incoming, SMALL, MPI_BYTE, &message, &status);
        received(incoming, &status);
        return;
    }
    if (way == 1) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, wild, &status);
    for (int found = way == 1; !found; polls++) {
        MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, wild, &found, &status);
        if (!found) usleep(200);
    }
    note("O %ld", polls);
    take(status.MPI_SOURCE, status.MPI_TAG, wild);
}

// Receives match in the order of posting, so that is the order in which they are written down.
static void take_by_requests(int way) {
    static unsigned char boxes[FAN][SMALL];
    MPI_Request requests[FAN];
    MPI_Status statuses[FAN], some[FAN];
    for (int k = 0; k < FAN; k++)
        MPI_Irecv(boxes[k], SMALL, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, wild, &requests[k]);
    for (long left = FAN, polls = 0; left > 0; polls++) {
        int which[FAN] = {FAN - left}, done = 1;
        if (way == 0) MPI_Waitany(FAN, requests, which, some);
        if (way == 1) MPI_Waitsome(FAN, requests, &done, which, some);
        if (way == 2) MPI_Testany(FAN, requests, which, &done, some);
        if (way == 3) MPI_Test(&requests[which[0]], &done, some);
        if (!done) usleep(200);
        for (int k = 0; k < done; k++, left--) {
            statuses[which[k]] = some[k];
            note("O %d %ld", which[k], polls);
        }
    }
    for (int k = 0; k < FAN; k++) received(boxes[k], &statuses[k]);
}

static void fan_out(long round) {
    for (int k = 0; k < FAN; k++)
        post((rank + mix(round / 8 * FAN + k) % size) % size, chain % 2, chain % SMALL, wild);
    int way = mix(round + 1000003 * rank) % 8;
    if (way >= 4) take_by_requests(way - 4);
    for (int k = 0; way < 4 && k < FAN; k++) {
        if (way == 3) take(MPI_ANY_SOURCE, MPI_ANY_TAG, wild);
        else take_by_probing(way);
    }
}

static void shake_hands(long round) {
    int partner = rank ^ 1 << round % 3;
    if (partner >= size) return;
    if (rank < partner) {
        compose(partner, SYNCHRONOUS, 24);
        MPI_Ssend(outgoing, 24, MPI_BYTE, partner, SYNCHRONOUS, MPI_COMM_WORLD);
    } else {
        take(partner, SYNCHRONOUS, MPI_COMM_WORLD);
    }
    MPI_Request request;
    MPI_Irecv(incoming, 1, MPI_BYTE, MPI_ANY_SOURCE, NEVER, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void read_the_world(void) {
    struct timespec now;
    uint64_t random = 0;
    char host[64] = "";
    clock_gettime(CLOCK_MONOTONIC, &now);
    note("T %.0f %ld", MPI_Wtime() * 1e6, now.tv_sec * 1000000000 + now.tv_nsec);
    if (getrandom(&random, 8, 0) != 8) MPI_Abort(MPI_COMM_WORLD, 3);
    gethostname(host, sizeof host - 1);
    note("I %d %s %" PRIx64, getpid(), host, random);
}

// Terms of very different sizes, so that any other order of adding gives other bits.
static double add_up(uint64_t draw) {
    double term = ldexp((double)(int32_t)draw / 3, (draw >> 40) % 40), sum;
    MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    note("A %" PRIx64 " %" PRIx64, bits(term), bits(sum));
    return sum;
}

static void swap_with_all(void) {
    uint32_t given[size], got[size];
    for (int peer = 0; peer < size; peer++) given[peer] = chain + peer;
    MPI_Request request;
    MPI_Ialltoall(given, 1, MPI_UINT32_T, got, 1, MPI_UINT32_T, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int peer = 0; peer < size; peer++) note("S %d -1 4 %x", peer, given[peer]);
    for (int peer = 0; peer < size; peer++) note("R %d -1 4 %x", peer, got[peer]);
}

// One file is replaced by renaming, one is patched in place, and one is shared by all ranks.
static void write_files(long round, uint64_t state) {
    char name[40], draft[40];
    snprintf(name, sizeof name, "field.%d", rank);
    snprintf(draft, sizeof draft, "draft.%d", rank);
    FILE *file = fopen(draft, "w");
    if (!file) MPI_Abort(MPI_COMM_WORLD, 4);
    fprintf(file, "%ld %" PRIx64 "\n", round, state);
    if (fclose(file) || rename(draft, name)) MPI_Abort(MPI_COMM_WORLD, 5);

    snprintf(name, sizeof name, "field.%d.patched", rank);
    int patched = open(name, O_RDWR | O_CREAT, 0644);
    uint64_t old = 0;
    if (pread(patched, &old, 8, state % 4 * 8) < 0) MPI_Abort(MPI_COMM_WORLD, 6);
    old = mix(old ^ state);
    if (pwrite(patched, &old, 8, state % 4 * 8) != 8 || close(patched)) MPI_Abort(MPI_COMM_WORLD, 7);

    note("F %ld", round);
    if (!(file = fopen("shared", "a"))) MPI_Abort(MPI_COMM_WORLD, 8);
    fprintf(file, "say %d %ld %08x\n", rank, round, chain);
    fclose(file);
}

static uint64_t stir(uint64_t *field, long cells, long round, uint64_t state, int threads) {
    uint64_t sum = 0;
#pragma omp parallel for num_threads(threads) reduction(+ : sum) schedule(static)
    for (long cell = round % 64 * (cells / 64); cell < (round % 64 + 1) * (cells / 64); cell++)
        sum += field[cell] = mix(field[cell] + state + cell);
    return sum;
}

int main(int argc, char **argv) {
    int provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_dup(MPI_COMM_WORLD, &wild);
    if (argc < 5) MPI_Abort(MPI_COMM_WORLD, 2);
    long rounds = atol(argv[1]), cells = atol(argv[4]) << 17, round;
    uint64_t *field = calloc(cells, 8), state = rank;
    outgoing = calloc(LARGE + 8, 1);
    incoming = calloc(LARGE, 1);
    char name[40];
    snprintf(name, sizeof name, "record.%d", rank);
    if (!(record = fopen(name, "w"))) MPI_Abort(MPI_COMM_WORLD, 4);
    note("B %d", size);

    for (round = 0; round < rounds; round++) {
        note("N %ld", round);
        if (argc > 6) tap(argv[5], atoi(argv[6]), rank, round, chain);
        state = mix(state ^ stir(field, cells, round, state, atoi(argv[3])));
        usleep(atoi(argv[2]) * 1000);
        if (round % 2) read_the_world();
        pass_round_the_ring(round);
        // These lie unmatched at the receiver while checkpoints come and go.
        post((rank + size / 2) % size, LATE, 40, MPI_COMM_WORLD);
        if (round >= LATENESS) take((rank + size - size / 2) % size, LATE, MPI_COMM_WORLD);
        fan_out(round);
        if (round % 5 == 0) shake_hands(round);
        if (round % 100 == 7) swap_with_all();
        if ((round + 3 * rank) % 100 == 0) write_files(round, state);
        if ((round + rank) % 16 == 0) {
            note("P %ld", round);
            printf("say %d %ld %08x\n", rank, round, chain);
            fflush(stdout);
            fflush(record);
        }
        if (round % 4 == 3) {
            add_up(mix(chain));
            double sum = add_up(state);
            state ^= bits(sum);
            if (rank == 0) printf("result %ld %a\n", round, sum);
        }
        if (round % 20 == 19) {
            int stop = rank == 0 && access("stop", F_OK) == 0;
            MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
            if (stop) rounds = round + 1;
        }
    }
    for (long left = round < LATENESS ? round : LATENESS; left > 0; left--)
        take((rank + size - size / 2) % size, LATE, MPI_COMM_WORLD);
    write_files(round, digest(field, cells * 8));
    note("E %ld", round);
    fclose(record);
    MPI_Finalize();
}
