// Does, at every step, each thing that a model does with files, and prints a hash of all that it has read.
// Usage: files STEPS. With 0 it runs until a file called "stop" appears. Needs 3 ranks or more.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(condition)                                                                                               \
    if (!(condition)) {                                                                                                \
        fprintf(stderr, "rank %d, step %d: %s does not hold (%m)\n", rank, step, #condition);                          \
        MPI_Abort(MPI_COMM_WORLD, 1);                                                                                  \
    }

enum { PART = 5000 };

static int rank, size, step;
static uint64_t seen = 1;

static void see(const void *bytes, size_t length) {
    for (size_t i = 0; i < length; i++) seen = (seen ^ ((const unsigned char *)bytes)[i]) * 0x100000001b3;
}

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void see_file(const char *name) {
    char bytes[256];
    FILE *file = fopen(name, "r");
    CHECK(file);
    see(bytes, fread(bytes, 1, sizeof bytes, file));
    fclose(file);
}

static void write_file(const char *name, const char *mode) {
    FILE *file = fopen(name, mode);
    CHECK(file);
    fprintf(file, "step %d rank %d saw %016lx\n", step, rank, seen);
    CHECK(fclose(file) == 0);
}

// The order of the lines is fixed by messages alone.
static void append_in_turn(int common_log) {
    if (rank > 0) MPI_Recv(NULL, 0, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(dprintf(common_log, "step %d rank %d\n", step, rank) > 0);
    if (rank + 1 < size) MPI_Send(NULL, 0, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
}

// Each part is overwritten at the next step, so a replay must read what is no longer there.
static void exchange_through(int field) {
    uint64_t part[PART];
    for (int i = 0; i < PART; i++) part[i] = seen + i;
    CHECK(pwrite(field, part, sizeof part, rank * sizeof part) == sizeof part);
    barrier();
    CHECK(pread(field, part, sizeof part, (rank + 1) % size * sizeof part) == sizeof part);
    see(part, sizeof part);
}

// Done twice, this would count twice.
static void count_in_place(FILE *file) {
    int count = 0;
    rewind(file);
    CHECK(fread(&count, sizeof count, 1, file) == (step > 1));
    CHECK(++count == step);
    rewind(file);
    fwrite(&count, sizeof count, 1, file);
    fseek(file, 0, SEEK_END);
    fwrite(&seen, sizeof seen, 1, file);
    CHECK(ftell(file) == (long)(sizeof count + step * sizeof seen));
}

// The writer keeps its log open and does not know that it has a reader.
static void read_anothers_log(void) {
    struct stat status;
    char last[17];
    int log = open("log.0", O_RDONLY);
    CHECK(log >= 0 && fstat(log, &status) == 0);
    CHECK(lseek(log, -(off_t)sizeof last, SEEK_END) > 0 && read(log, last, sizeof last) == sizeof last);
    see(last, sizeof last);
    see(&status.st_size, sizeof status.st_size);
    close(log);
}

// So much is written that the message, and the read that it leads to, would get there first.
static void read_right_behind_a_write(void) {
    static uint64_t words[700000];
    static int written = -1;
    const size_t last = sizeof words / sizeof *words - 1;
    if (rank == 0) {
        if (written < 0) written = open("bulk", O_WRONLY | O_CREAT, 0666);
        words[last] = step;
        CHECK(pwrite(written, words, sizeof words, 0) == sizeof words);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        struct stat status;
        int bulk = open("bulk", O_RDONLY);
        CHECK(fstat(bulk, &status) == 0 && status.st_size == sizeof words);
        CHECK(pread(bulk, words, sizeof *words, last * sizeof *words) == sizeof *words && words[0] == (uint64_t)step);
        close(bulk);
    }
}

static int tiles_met;

static int meet(const char *name, const struct stat *status, int kind, struct FTW *place) {
    tiles_met += kind == FTW_F && place->level == 2;
    return 0;
}

static void walk_nested_folders(void) {
    CHECK(mkdir("nest", 0777) == 0 && mkdir("nest/inner", 0777) == 0);
    write_file("nest/inner/tile", "w");
    tiles_met = 0;
    CHECK(nftw("nest", meet, 8, 0) == 0 && tiles_met == 1);
    CHECK(unlink("nest/inner/tile") == 0 && rmdir("nest/inner") == 0 && rmdir("nest") == 0);
}

static void fill_a_folder(void) {
    char folder[32], name[320];
    sprintf(folder, "snapshot.%d", step);
    if (rank == 0) CHECK(mkdir(folder, 0777) == 0);
    barrier();
    sprintf(name, "%s/tile.%d", folder, rank);
    write_file(name, "wx");
    barrier();
    if (rank != 2) return;
    struct dirent **entries;
    CHECK(scandir(folder, &entries, NULL, alphasort) == size + 2);
    for (int i = 2; i < size + 2; i++) {
        sprintf(name, "%s/%s", folder, entries[i]->d_name);
        see_file(name);
        if (step % 8 == 1 || i % 2) CHECK(unlink(name) == 0);
    }
    CHECK((rmdir(folder) == 0) == (step % 8 == 1));
}

int main(int argc, char **argv) {
    // Input is often read before MPI_Init.
    see_file("input");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int steps = atoi(argv[1]);
    char name[32], line[64], scratch_name[] = "scratchXXXXXX";

    sprintf(name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    sprintf(name, "counter.%d", rank);
    FILE *counter = fopen(name, "w+"), *temporary = tmpfile(), *scratch = fdopen(mkstemp(scratch_name), "w+");
    int common_log = open("common.log", O_WRONLY | O_CREAT | O_APPEND, 0666);
    int field = open("field", O_RDWR | O_CREAT, 0666), input = open("input", O_RDONLY);
    const char *mapped = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, input, 0);
    CHECK(log && counter && temporary && scratch && common_log >= 0 && field >= 0 && mapped != MAP_FAILED);
    CHECK(unlink(scratch_name) == 0);
    if (rank == 2) CHECK(freopen("stdout.2", "w", stdout));

    for (int stop = 0; !stop;) {
        step++;
        CHECK(read(input, line, sizeof line) == sizeof line);
        see(line, sizeof line);
        see(mapped + step % 4096, 1);
        if (rank == 0) {
            CHECK(fgets(line, sizeof line, stdin));
            see(line, strlen(line));
        }
        fprintf(log, "step %d saw %016lx\n", step, seen);
        fflush(log);
        append_in_turn(common_log);
        count_in_place(counter);
        count_in_place(step % 2 ? temporary : scratch);
        count_in_place(step % 2 ? scratch : temporary);
        if (rank == 1) {
            write_file("restart.new", "w");
            CHECK(rename("restart.new", "restart") == 0);
        }
        if (rank == 2) write_file("reopened.log", "a");
        exchange_through(field);
        if (rank == 0) see_file("restart");
        if (rank == 1) read_anothers_log();
        if (rank == 2) CHECK(system("wc -l < common.log >> commands.log") == 0);
        if (step % 2 == 1) read_right_behind_a_write();
        if (step % 4 == 1) fill_a_folder();
        if (step % 4 == 2 && rank == 1) walk_nested_folders();

        uint64_t all;
        MPI_Allreduce(&seen, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0 || rank == 2) printf("step %d: %016lx\n", step, all);
        if (rank == 0) {
            fflush(stdout);
            stop = steps ? step == steps : access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    // What is still buffered is written as the program exits.
    fprintf(log, "the end\n");
    return 0;
}
