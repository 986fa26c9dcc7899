/* A program for gossip.py. Usage: gossip timed|fixed|brief
 *
 * Ranks trade messages with four neighbours. In `timed`, each message depends on the clocks, wildcards and polls just before it.
 * A rank uses no file and prints nothing for a whole round, so only piggybacks can keep those outcomes safe meanwhile.
 * Its memory has pages of every kind that an image packs, and its files are written through aggregators.
 */
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { PEERS = 4, STEPS = 120, SLICES = 48, SLICE = 16411, RUNS = 40, RUN = 17, FAR = 30011, BRIEF = 200 };
typedef uint64_t word;
typedef struct { word before, digest; } Message;

static int rank, size, timed, peers[PEERS];
static word state, sent[PEERS], got[PEERS], keys[SLICES], wrong_messages, wrong_memory, wrong_reads, *memory;

static word mix(word a, word b) {
    a = (a ^ b) * 0x9e3779b97f4a7c15u + b;
    return a ^ a >> 29;
}

static word bits(double value) {
    word result;
    memcpy(&result, &value, sizeof result);
    return result;
}

static void absorb(word outcome) {
    if (timed) state = mix(state, outcome);
}

/* Zeros, one repeated word, smooth doubles, doubles of either sign, small integers, noise, or a few words among zeros. */
static word content(word key, word at) {
    switch (key % 7) {
    case 0: return 0;
    case 1: return key;
    case 2: return bits(1 + (double)(key >> 44) + 1e-7 * (double)at);
    case 3: return bits((double)(int32_t)mix(key, at) * 1e-3);
    case 4: return mix(key, at) % 300 - 150;
    case 5: return mix(mix(key, at), at);
    default: return at % 1021 ? 0 : ~key;
    }
}

static void check_slice(int slice) {
    for (int at = 0; at < SLICE; at++) wrong_memory += memory[slice * SLICE + at] != content(keys[slice], at);
}

static void fill_slice(int slice) {
    keys[slice] = mix(state, slice);
    for (int at = 0; at < SLICE; at++) memory[slice * SLICE + at] = content(keys[slice], at);
}

static int peer_of(int source) {
    int peer = 0;
    while (peers[peer] != source) peer++;
    return peer;
}

/* By wildcards, by probes, by MPI_Waitany or by tests. */
static void receive(int step, Message *in) {
    MPI_Request requests[PEERS];
    MPI_Status status;
    int way = timed ? step % 4 : 2;
    for (int peer = 0; peer < PEERS && way >= 2; peer++) MPI_Irecv(in + peer, 2, MPI_UINT64_T, peers[peer], step, MPI_COMM_WORLD, requests + peer);
    for (int count = 0; count < PEERS; count++) {
        int peer = count, found = 0;
        word polls = 0;
        if (way < 2) {
            Message message;
            for (; way == 1 && !found && polls < 20; polls++) MPI_Iprobe(MPI_ANY_SOURCE, step, MPI_COMM_WORLD, &found, &status);
            MPI_Recv(&message, 2, MPI_UINT64_T, found ? status.MPI_SOURCE : MPI_ANY_SOURCE, step, MPI_COMM_WORLD, &status);
            in[peer = peer_of(status.MPI_SOURCE)] = message;
        } else if (timed) {
            for (; way == 3 && !found && polls < 20; polls++) MPI_Testany(PEERS, requests, &peer, &found, &status);
            if (!found) MPI_Waitany(PEERS, requests, &peer, &status);
        } else {
            MPI_Wait(requests + peer, &status);
        }
        absorb(polls * PEERS + peer);
    }
}

/* Each message names the one before it, so a receiver notices at once if a replay has taken another course. */
static void trade(int step) {
    Message in[PEERS], out[PEERS];
    MPI_Request requests[PEERS];
    MPI_Status statuses[PEERS];
    for (int peer = 0; peer < PEERS; peer++) {
        if (timed) absorb(bits(MPI_Wtime()));
        out[peer] = (Message){sent[peer], mix(state, sent[peer])};
        sent[peer] = out[peer].digest;
        MPI_Isend(out + peer, 2, MPI_UINT64_T, peers[peer], step, MPI_COMM_WORLD, requests + peer);
    }
    receive(step, in);
    MPI_Waitall(PEERS, requests, statuses);
    for (int peer = 0; peer < PEERS; peer++) {
        wrong_messages += in[peer].before != got[peer];
        state = mix(state, got[peer] = in[peer].digest);
    }
}

static void view(MPI_File file, word first, int of, int stride) {
    MPI_Datatype runs;
    MPI_Type_vector(RUNS, RUN, stride, MPI_UINT64_T, &runs);
    MPI_Type_commit(&runs);
    MPI_File_set_view(file, 8 * (first + of * RUN), MPI_UINT64_T, runs, "native", MPI_INFO_NULL);
    MPI_Type_free(&runs);
}

/* Writes this rank's short runs, and reads those of the next rank. */
static void write_and_read(MPI_File file, word first, int stride, const word *states) {
    word data[RUNS * RUN];
    int next = (rank + 1) % size;
    for (int at = 0; at < RUNS * RUN; at++) data[at] = state + at;
    view(file, first, rank, stride);
    MPI_File_write_all(file, data, RUNS * RUN, MPI_UINT64_T, MPI_STATUS_IGNORE);
    view(file, first, next, stride);
    MPI_File_read_all(file, data, RUNS * RUN, MPI_UINT64_T, MPI_STATUS_IGNORE);
    for (int at = 0; at < RUNS * RUN; at++) wrong_reads += data[at] != states[next] + at;
}

static void report(FILE *to, word round, word before) {
    fprintf(to, "%d %lx %lx %lx %lx %lx %lx", rank, round, before, state, wrong_messages, wrong_memory, wrong_reads);
    for (int peer = 0; peer < PEERS; peer++) fprintf(to, " %lx %lx", sent[peer], got[peer]);
    fprintf(to, "\n");
    fflush(to);
}

/* It needs no launcher. It prints its first line, the others once it gets SIGUSR1, and then changes its name and waits for good. */
static void print_briefly(void) {
    sigset_t cue;
    int signal;
    sigemptyset(&cue);
    sigaddset(&cue, SIGUSR1);
    sigprocmask(SIG_BLOCK, &cue, NULL);
    for (word round = 0; round < BRIEF; round++) {
        word before = state;
        trade(round);
        report(stdout, round, before);
        if (round == 0) sigwait(&cue, &signal);
    }
    prctl(PR_SET_NAME, "printed");
    for (;;) pause();
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (count != 2 || size <= PEERS) MPI_Abort(MPI_COMM_WORLD, 2);
    timed = !strcmp(words[1], "timed");
    const int offsets[PEERS] = {1, -1, 2, -2};
    for (int peer = 0; peer < PEERS; peer++) peers[peer] = (rank + size + offsets[peer]) % size;
    state = rank + 1;
    if (!strcmp(words[1], "brief")) print_briefly();
    memory = malloc(sizeof(word) * SLICES * SLICE);
    for (int slice = 0; slice < SLICES; slice++) fill_slice(slice);

    char name[32];
    snprintf(name, sizeof name, "record.%d", rank);
    FILE *record = fopen(name, "w");
    MPI_File files[2];
    MPI_File_open(MPI_COMM_WORLD, "series", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, files);
    MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, files + 1);
    word states[size];
    int stops = 0;
    for (word round = 0; !stops; round++) {
        word before = state;
        for (int step = 0; step < STEPS; step++) {
            trade(step);
            if (step % 8 == 0) usleep(3000);
        }
        for (int slice = 0; slice < SLICES; slice++) check_slice(slice);
        for (int times = 0; times < 5; times++) fill_slice(mix(state, times) % SLICES);
        MPI_Allgather(&state, 1, MPI_UINT64_T, states, 1, MPI_UINT64_T, MPI_COMM_WORLD);
        write_and_read(files[0], round * RUNS * RUN * size, RUN * size, states);
        write_and_read(files[1], 0, FAR, states);
        report(record, round, before);
        report(stdout, round, before);
        if (rank == 0) stops = access("stop", F_OK) == 0;
        MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_File_close(files);
    MPI_File_close(files + 1);
    fclose(record);
    return MPI_Finalize();
}
