/* Writes snapshots as models do. usage: snapshots STEPS KIB_A_RANK KIB_A_WRITE one|each|read [quick]

   At each step all ranks overwrite their parts of one file, or a file each, or read the one file. Unless `quick`, they
   then check their neighbour's part, append to a log, replace a summary by a rename, and print. With 0 steps it runs
   until there is a file `stop`. A rank stops itself in the middle of a snapshot if its machine has /dev/shm/pause. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int rank, size;
static size_t part, piece;
static uint64_t *words;

static void insist(int holds, const char *what) {
    if (holds) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 3);
}

static uint64_t value(int step, int of, size_t at) { return (uint64_t)step << 48 | (uint64_t)of << 32 | at / piece; }

static int open_snapshot(int of, int each, int flags) {
    char name[32];
    snprintf(name, sizeof name, each ? "state.%d" : "state", of);
    int file = open(name, flags, 0644);
    insist(file >= 0, name);
    return file;
}

static void write_part(int step, int each) {
    int file = open_snapshot(rank, each, O_WRONLY | O_CREAT);
    for (size_t at = 0; at < part; at += piece) {
        for (size_t word = 0; word < piece / 8; word += 512) words[word] = value(step, rank, at);
        if (at == part / 2 && shm_open("/pause", O_RDONLY, 0) >= 0) raise(SIGSTOP);
        insist(pwrite(file, words, piece, (each ? 0 : rank * part) + at) == (ssize_t)piece, "write");
    }
    insist(close(file) == 0, "close");
}

static void read_part(int step, int of, int each) {
    int file = open_snapshot(of, each, O_RDONLY);
    for (size_t at = 0; at < part; at += piece) {
        insist(pread(file, words, piece, (each ? 0 : of * part) + at) == (ssize_t)piece, "read");
        for (size_t word = 0; word < piece / 8; word += 512) insist(words[word] == value(step, of, at), "wrong bytes");
    }
    close(file);
}

static void note(const char *format, const char *mode, int step, char *name) {
    sprintf(name, format, rank);
    FILE *file = fopen(name, mode);
    insist(file && fprintf(file, "step %d\n", step) > 0 && fclose(file) == 0, name);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int steps = atoi(argv[1]), each = !strcmp(argv[4], "each"), reads = !strcmp(argv[4], "read"), done = 0;
    part = atol(argv[2]) << 10, piece = atol(argv[3]) << 10, words = calloc(piece, 1);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = argc > 5 ? MPI_Wtime() : 0;
    for (int step = 1; !done; step++) {
        if (reads) read_part(1, rank, 0);
        else write_part(step, each);
        MPI_Barrier(MPI_COMM_WORLD);
        if (argc == 5) {
            char draft[32], name[32];
            read_part(step, (rank + 1) % size, each);
            note("log.%d", "a", step, name);
            note("draft.%d", "wx", step, draft);
            sprintf(name, "summary.%d", rank);
            insist(rename(draft, name) == 0, name);
            if (rank == 0) printf("step %d\n", step), fflush(stdout);
        }
        int is_last = steps ? step == steps : rank == 0 && access("stop", F_OK) == 0;
        MPI_Allreduce(&is_last, &done, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    if (argc > 5 && rank == 0) fprintf(stderr, "%.0f MB/s\n", 1e-6 * steps * size * part / (MPI_Wtime() - began));
    return MPI_Finalize();
}
