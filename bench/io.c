/* Writes or reads one snapshot. usage: io SHAPE MIB_A_RANK KIB_A_CALL [sync]

   one, each    pwrite to a part of one file, or to a file for each rank
   stdio        fwrite to a file for each rank
   independent  MPI_File_write_at to a part of one file
   collective   MPI_File_write_all, through a view that interleaves the ranks' rows of 64 KiB
   read         pread of what `one` has written

   Prints the seconds from the first rank's open to the last one's close, and to its next file call. No barrier counts. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { ROW = 64 << 10 };

static int rank, size, syncs;
static size_t part, piece;
static char *bytes;

static void insist(int holds, const char *what) {
    if (holds) return;
    perror(what);
    MPI_Abort(MPI_COMM_WORLD, 3);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void by_descriptor(const char *name, size_t start, int reads) {
    int file = open(name, reads ? O_RDONLY : O_WRONLY | O_CREAT, 0644);
    for (size_t at = 0; at < part; at += piece) {
        // No two pieces are equal.
        size_t mark = rank * part + at;
        memcpy(bytes, &mark, sizeof mark);
        ssize_t done = reads ? pread(file, bytes, piece, start + at) : pwrite(file, bytes, piece, start + at);
        insist(done == (ssize_t)piece && !memcmp(bytes, &mark, sizeof mark), name);
    }
    insist((!syncs || fsync(file) == 0) && close(file) == 0, name);
}

static void by_stream(const char *name) {
    FILE *file = fopen(name, "w");
    for (size_t at = 0; at < part; at += piece) insist(file && fwrite(bytes, piece, 1, file) == 1, name);
    insist(fflush(file) == 0 && (!syncs || fsync(fileno(file)) == 0) && fclose(file) == 0, name);
}

static void by_mpi(const char *name, int together) {
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    if (together) {
        MPI_Datatype rows;
        MPI_Type_vector(part / ROW, ROW, size * ROW, MPI_BYTE, &rows);
        MPI_Type_commit(&rows);
        MPI_File_set_view(file, (MPI_Offset)rank * ROW, MPI_BYTE, rows, "native", MPI_INFO_NULL);
    }
    for (size_t at = 0; at < part; at += piece) {
        if (together) MPI_File_write_all(file, bytes, piece, MPI_BYTE, MPI_STATUS_IGNORE);
        else MPI_File_write_at(file, rank * part + at, bytes, piece, MPI_BYTE, MPI_STATUS_IGNORE);
    }
    if (syncs) MPI_File_sync(file);
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    const char *shape = argv[1];
    part = atol(argv[2]) << 20, piece = atol(argv[3]) << 10, syncs = argc > 4;
    bytes = memset(malloc(piece), rank + 1, piece);
    int each = !strcmp(shape, "each") || !strcmp(shape, "stdio");
    char name[32];
    snprintf(name, sizeof name, each ? "state.%d" : "state", rank);

    MPI_Barrier(MPI_COMM_WORLD);
    double times[3] = {-now()}, latest[3];
    if (!strcmp(shape, "stdio")) by_stream(name);
    else if (!strcmp(shape, "independent") || !strcmp(shape, "collective")) by_mpi(name, shape[0] == 'c');
    else by_descriptor(name, each ? 0 : rank * part, !strcmp(shape, "read"));
    times[2] = now();
    // Under Holdfast this waits for the writes before it, and for their determinants to be on disk. A close does not.
    insist(access(name, F_OK) == 0, name);
    times[1] = now();
    MPI_Reduce(times, latest, 3, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%f %f\n", latest[0] + latest[2], latest[0] + latest[1]);
    return MPI_Finalize();
}
