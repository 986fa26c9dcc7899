/* Prints the rates of a job's files: a file for each rank, a field by collective MPI-IO, and small files. Each has $1 MiB in all. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define CHECK(holds) \
    if (!(holds)) fprintf(stderr, "not so: %s\n", #holds), MPI_Abort(MPI_COMM_WORLD, 3)

enum { LEVELS = 32, SIDE = 128, COUNT = LEVELS * SIDE * SIDE, SMALL_FILES = 4000 };
static double tile[COUNT], began;
static int rank, ranks;

static void lap(const char *what, double amount) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (what && rank == 0) fprintf(stderr, "%s: %.0f\n", what, amount / (MPI_Wtime() - began));
    began = MPI_Wtime();
}

static void fill(int record) {
    for (int at = 0; at < COUNT; at++) tile[at] = at + 1e6 * rank + 1e12 * record;
}

static void verify(int record) {
    for (int at = 0; at < COUNT; at++) CHECK(tile[at] == at + 1e6 * rank + 1e12 * record);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int records = ((argc > 1 ? atoi(argv[1]) : 512) / 4 + ranks - 1) / ranks, grid[2] = {0, 0};
    double megabytes = 1e-6 * sizeof tile * records * ranks;
    char name[32];
    snprintf(name, sizeof name, "restart.%d", rank), lap(NULL, 0);
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
    for (int record = 0; record < records; record++) CHECK((fill(record), write(file, tile, sizeof tile) == sizeof tile));
    fsync(file), lseek(file, 0, SEEK_SET), lap("write, MB/s", megabytes);
    for (int record = 0; record < records; verify(record++)) CHECK(read(file, tile, sizeof tile) == sizeof tile);
    close(file), lap("read, MB/s", megabytes), unlink(name), lap(NULL, 0);

    MPI_Datatype part;
    MPI_File field;
    MPI_Dims_create(ranks, 2, grid);
    MPI_Type_create_subarray(3, (int[]){LEVELS, SIDE * grid[0], SIDE * grid[1]}, (int[]){LEVELS, SIDE, SIDE},
                             (int[]){0, rank / grid[1] * SIDE, rank % grid[1] * SIDE}, MPI_ORDER_C, MPI_DOUBLE, &part);
    MPI_Type_commit(&part);
    MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &field);
    MPI_File_set_view(field, 0, MPI_DOUBLE, part, "native", MPI_INFO_NULL);
    for (int record = 0; record < records; record++) fill(record), MPI_File_write_all(field, tile, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_sync(field), MPI_File_seek(field, 0, MPI_SEEK_SET), lap("write_all, MB/s", megabytes);
    for (int record = 0; record < records; record++) MPI_File_read_all(field, tile, COUNT, MPI_DOUBLE, MPI_STATUS_IGNORE), verify(record);
    lap("read_all, MB/s", megabytes), MPI_File_close(&field), MPI_Type_free(&part), lap(NULL, 0);

    for (int number = rank; number < SMALL_FILES; number += ranks) {
        snprintf(name, sizeof name, "tile.%d", number);
        CHECK(write(file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644), tile, 8192) == 8192 && !close(file));
    }
    lap("new files a second", SMALL_FILES);
    return MPI_Finalize();
}
