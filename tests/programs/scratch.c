/* Keeps its state in files that have no name. usage: scratch STEPS

   Three last as long as it does, and two more are made at each step. With 0 steps it runs until there is a file `stop`. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { LASTING = 3, ALL = 5, WORDS = 50000 };

static void insist(int holds, const char *what) {
    if (holds) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 3);
}

/* As gfortran makes a scratch file; or with a command in place of `unlink`. */
static FILE *removed(int by_command) {
    char command[4096], *name = command + 6;
    snprintf(command, sizeof command, "rm -f %s/scratch-XXXXXX", getenv("TMPDIR") ? getenv("TMPDIR") : "/tmp");
    int file = mkstemp(name);
    insist(file >= 0 && (by_command ? system(command) : unlink(name)) == 0, name);
    return fdopen(file, "w+");
}

/* More than a rank caches of a file. */
static void put(FILE *file, long first) {
    static long words[WORDS];
    for (int at = 0; at < WORDS; at++) words[at] = first + at;
    insist(file && pwrite(fileno(file), words, sizeof words, 0) == sizeof words, "write");
}

static void check(FILE *file, long first) {
    static long words[WORDS];
    insist(pread(fileno(file), words, sizeof words, 0) == sizeof words, "read");
    for (int at = 0; at < WORDS; at++) insist(words[at] == first + at, "wrong bytes");
}

int main(int argc, char **argv) {
    int rank, steps = atoi(argv[1]), step = 0, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *files[ALL] = {tmpfile(), removed(0), removed(1)};
    for (int at = 0; at < LASTING; at++) put(files[at], rank * ALL + at);
    while (!done) {
        step++, files[3] = tmpfile(), files[4] = removed(0);
        for (int at = LASTING; at < ALL; at++) put(files[at], step * 100 + rank * ALL + at);
        int is_last = steps ? step == steps : rank == 0 && access("stop", F_OK) == 0;
        MPI_Allreduce(&is_last, &done, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        for (int at = LASTING; at < ALL; at++) check(files[at], step * 100 + rank * ALL + at), fclose(files[at]);
        if (rank == 0) printf("step %d\n", step), fflush(stdout);
    }
    for (int at = 0; at < LASTING; at++) check(files[at], rank * ALL + at);
    return MPI_Finalize();
}
