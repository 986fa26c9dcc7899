/* A program for diffuser.py. Usage: diffuser MEGABYTES EXCHANGES SEED [ROUNDS]
 *
 * Each round writes down every outcome that went into its state, so that the checker can compute that state again.
 * Memory cannot be compressed. Each round rewrites one slice of it from the state, and a new process checks all slices.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { SLICES = 61, PEERS = 4, LONGEST = 20000 };
typedef uint64_t word;

static const int OFFSETS[PEERS] = {1, -1, 2, -2};
static int rank, size;
static word *memory, slice_words, wrong, letters[PEERS + 1][LONGEST];
static double timed, really_timed;

static word mix(word a, word b) {
    a = (a ^ b) * 0xd6e8feb86659fd93u + b;
    return a ^ a >> 32;
}

/* The runtime neither sees nor records these. */
static long raw(long call, long a, const void *b) {
    __asm__ volatile("syscall" : "+a"(call) : "D"(a), "S"(b) : "rcx", "r11", "memory");
    return call;
}

static double real_time(void) {
    struct timespec now;
    raw(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static void fill(word *words, word count, word seed) {
    for (word at = 0; at < count; at++) words[at] = at ? mix(seed, at) : seed;
}

/* Gives the seed. */
static word verify(const word *words, word count) {
    for (word at = 1; at < count; at++) wrong += words[at] != mix(words[0], at);
    return words[0];
}

/* Most messages are short, and a few are far longer. */
static int length(word seed) { return 1 + (seed >> 8) % (seed % 16 ? 300 : LONGEST); }

/* Rank 0 is a little slower than the others. The timer is compared with the kernel's clock. A clock that ticks prolongs the loop. */
static void work(void) {
    double start = MPI_Wtime(), real_start = real_time();
    do usleep(rank ? 10000 : 15000);
    while (getenv("AWAITS_THE_CLOCK") && MPI_Wtime() < start + 0.01);
    timed += MPI_Wtime() - start, really_timed += real_time() - real_start;
}

/* Clock readings go round the ring. Gives digests of what was sent and received, and the last reading. */
static void exchange(long times, word digests[3]) {
    static word last;
    for (word got; times--;) {
        word now = MPI_Wtime() * 1e9;
        wrong += now < last, last = now;
        MPI_Sendrecv(&now, 1, MPI_UINT64_T, (rank + 1) % size, PEERS, &got, 1, MPI_UINT64_T, (rank + size - 1) % size, PEERS, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        digests[0] = mix(digests[0], now), digests[1] = mix(digests[1], got);
    }
    digests[2] = last;
}

/* The halos are taken as they come. Gives each one's sender, tag and seed. */
static void swap_halos(word state, MPI_Comm halos, word *taken) {
    MPI_Request requests[PEERS];
    MPI_Status status, statuses[PEERS];
    for (int peer = 0, count; peer < PEERS; peer++) {
        fill(letters[peer], count = length(mix(state, peer)), mix(state, peer));
        MPI_Isend(letters[peer], count, MPI_UINT64_T, (rank + size + OFFSETS[peer]) % size, peer, halos, requests + peer);
    }
    for (int peer = 0, count; peer < PEERS; peer++) {
        MPI_Recv(letters[PEERS], LONGEST, MPI_UINT64_T, MPI_ANY_SOURCE, MPI_ANY_TAG, halos, &status);
        MPI_Get_count(&status, MPI_UINT64_T, &count);
        wrong += count != length(letters[PEERS][0]);
        *taken++ = status.MPI_SOURCE, *taken++ = status.MPI_TAG, *taken++ = verify(letters[PEERS], count);
    }
    MPI_Waitall(PEERS, requests, statuses);
}

static void publish(const word *fields, int count, int record, int diary) {
    char line[512];
    int bytes = 0;
    for (int at = 0; at < count; at++) bytes += sprintf(line + bytes, "%" PRIx64 "%c", fields[at], at + 1 < count ? ' ' : '\n');
    wrong += write(record, line, bytes) != bytes || write(diary, line, bytes) != bytes || write(1, line, bytes) != bytes;
}

int main(int count, char **arguments) {
    MPI_Comm halos;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_dup(MPI_COMM_WORLD, &halos);
    if (count < 4) MPI_Abort(MPI_COMM_WORLD, 2);
    const char *member = getenv("HOLDFAST_ARRAY_INDEX");
    word state = mix(atol(arguments[3]), rank), rounds = count > 4 ? atol(arguments[4]) : 0, stops = 0;
    wrong = member && atol(member) != atol(arguments[3]);
    slice_words = (atol(arguments[1]) << 17) / SLICES, memory = malloc(SLICES * slice_words * sizeof *memory);
    for (word slice = 0; slice < SLICES; slice++) fill(memory + slice * slice_words, slice_words, mix(state, slice));
    char name[32];
    snprintf(name, sizeof name, "record.%d", rank);
    int record = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644), diary = open("diary", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (word round = 0, process = 0; !stops; round++) {
        enum { CLOCKS = 2, OLD_SEED = CLOCKS + 3, HALOS, TICK = HALOS + 3 * PEERS, SUM, STATE, WRONG, FIELDS };
        word fields[FIELDS] = {rank, round}, *slice = memory + round % SLICES * slice_words, now = raw(SYS_getpid, 0, 0);
        for (word each = 0; now != process && each < SLICES; each++) verify(memory + each * slice_words, slice_words);
        process = now;
        work();
        exchange(atol(arguments[2]), fields + CLOCKS);
        fields[OLD_SEED] = verify(slice, slice_words);
        swap_halos(state, halos, fields + HALOS);
        fields[TICK] = MPI_Wtick() * 1e9;
        for (int at = CLOCKS; at < SUM; at++) state = mix(state, fields[at]);
        word terms[2] = {state, rank == 0 && (round + 1 == rounds || access("stop", F_OK) == 0)}, sums[2];
        MPI_Allreduce(terms, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        fields[SUM] = sums[0], fields[STATE] = state = mix(state, sums[0]), fields[WRONG] = wrong, stops = sums[1];
        fill(slice, slice_words, state);
        publish(fields, FIELDS, record, diary);
    }
    fprintf(stderr, "timer %d %.3f %.3f\n", rank, timed, really_timed);
    return MPI_Finalize() || close(record) || close(diary) || wrong;
}
