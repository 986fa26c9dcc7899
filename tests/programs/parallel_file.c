/* MPI-IO through views, shared pointers and atomic mode. Each round rewrites one file and reads it back. `record.dat` grows
 * by a line a rank and round through the shared pointer, so a write that is lost or doubled shows there for good. */

#include "rounds.h"

enum { ROWS = 16, WIDTH = 64, CELLS = ROWS * WIDTH };

static MPI_File file, record;
static MPI_Datatype columns;
static long rounds, own[CELLS], all[MOST_RANKS * CELLS];

/* What all ranks have written so far. */
static uint64_t contents(int count) {
  MPI_Status status;
  MPI_File_sync(file), MPI_Barrier(world), MPI_File_sync(file);
  MPI_File_set_view(file, 0, MPI_LONG, MPI_LONG, "native", MPI_INFO_NULL);
  MPI_File_read_at_all(file, 0, all, count, MPI_LONG, &status);
  MPI_Get_count(&status, MPI_LONG, &count);
  return mix_all(count, all, count);
}

static uint64_t through_views(int round) {
  MPI_Request request;
  for (int index = 0; index < CELLS; index++) own[index] = 10000 * me + index + round;
  MPI_File_set_view(file, 0, MPI_LONG, columns, "native", MPI_INFO_NULL);
  MPI_File_write_all(file, own, CELLS / 2, MPI_LONG, MPI_STATUS_IGNORE);
  linger();
  MPI_File_iwrite(file, own + CELLS / 2, CELLS / 2, MPI_LONG, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  uint64_t digest = contents(ranks * CELLS);
  MPI_File_write_ordered(file, own, me + 1, MPI_LONG, MPI_STATUS_IGNORE);
  return mix(digest, contents(ranks * CELLS));
}

/* All ranks write the same scattered cells, and must never see a mixture. */
static uint64_t atomically(void) {
  MPI_Datatype scattered;
  MPI_Type_vector(ROWS, 1, WIDTH, MPI_LONG, &scattered), MPI_Type_commit(&scattered);
  MPI_File_set_view(file, 0, MPI_LONG, scattered, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  for (int row = 0; row < ROWS; row++) own[row] = me;
  MPI_File_write_at(file, 0, own, ROWS, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_read_at(file, 0, own, ROWS, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_set_atomicity(file, 0);
  MPI_Type_free(&scattered);
  int alike = 0;
  for (int row = 0; row < ROWS; row++) alike += own[row] == own[0];
  return alike;
}

/* How far the record is from having each rank once for each round. */
static long appended(void) {
  long line = 1L << 4 * me, sum = 0;
  MPI_Offset size;
  linger();
  MPI_File_write_shared(record, &line, 1, MPI_LONG, MPI_STATUS_IGNORE);
  MPI_File_sync(record), MPI_Barrier(world), MPI_File_sync(record);
  MPI_File_get_size(record, &size);
  MPI_File_read_at(record, rounds++ * ranks * sizeof line, all, ranks, MPI_LONG, MPI_STATUS_IGNORE);
  for (int rank = 0; rank < ranks; rank++) sum += all[rank];
  MPI_Barrier(world);
  return mix(sum, size - rounds * ranks * sizeof line);
}

static uint64_t one_round(int round) {
  MPI_File_open(world, "field.dat", MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  uint64_t digest = through_views(round);
  digest = mix(digest, atomically());
  MPI_File_close(&file);
  MPI_Barrier(world);
  return mix(digest, appended());
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  join(MPI_COMM_WORLD);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_Type_create_subarray(2, (int[]){ROWS, ranks * WIDTH}, (int[]){ROWS, WIDTH}, (int[]){0, me * WIDTH}, MPI_ORDER_C, MPI_LONG, &columns);
  MPI_Type_commit(&columns);
  MPI_File_open(world, "record.dat", MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &record);
  run_rounds(one_round);
  MPI_File_close(&record);
  MPI_Type_free(&columns);
  MPI_Finalize();
}
