/* Conway's Life on a torus: ranks share out the rows, and each rank's OpenMP threads share out its own.
 *
 *     mpicc -O2 -fopenmp -o life life.c
 *     OMP_NUM_THREADS=4 holdfast run -n 8 ./life 2000
 *
 * The threads are part of each checkpoint. The results are whole numbers, so their scheduling cannot change a bit. */

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROWS = 64, COLUMNS = 256, REPORT_EVERY = 50 };

typedef unsigned char Board[ROWS + 2][COLUMNS];

static uint64_t mix(uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15u;
  return value ^ value >> 29;
}

/* Returns a sum that depends on where every live cell is. */
static uint64_t generation(Board now, Board next, int rank) {
  uint64_t pattern = 0;
#pragma omp parallel for schedule(dynamic, 8) reduction(+ : pattern)
  for (int row = 1; row <= ROWS; row++) {
    for (int column = 0; column < COLUMNS; column++) {
      int around = 0;
      for (int down = -1; down <= 1; down++)
        for (int right = -1; right <= 1; right++) around += now[row + down][(column + right + COLUMNS) % COLUMNS];
      next[row][column] = around == 3 || (around == 4 && now[row][column]);
      if (next[row][column]) pattern += mix((rank * ROWS + row) * COLUMNS + column);
    }
  }
  return pattern;
}

int main(int argc, char **argv) {
  int provided, rank, ranks;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  if (provided < MPI_THREAD_FUNNELED) MPI_Abort(MPI_COMM_WORLD, 1);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  int steps = argc > 1 ? atoi(argv[1]) : 2000, below = (rank + ranks - 1) % ranks, above = (rank + 1) % ranks;

  static Board boards[2];
  for (int row = 1; row <= ROWS; row++)
    for (int column = 0; column < COLUMNS; column++)
      boards[0][row][column] = mix(mix((rank * ROWS + row) * COLUMNS + column)) % 3 == 0;

  uint64_t trajectory = 0;
  for (int step = 1; step <= steps; step++) {
    unsigned char(*now)[COLUMNS] = boards[(step - 1) % 2];
    MPI_Sendrecv(now[ROWS], COLUMNS, MPI_BYTE, above, 0, now[0], COLUMNS, MPI_BYTE, below, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    MPI_Sendrecv(now[1], COLUMNS, MPI_BYTE, below, 1, now[ROWS + 1], COLUMNS, MPI_BYTE, above, 1, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    trajectory = mix(trajectory + generation(now, boards[step % 2], rank));
    if (step % REPORT_EVERY == 0) {
      uint64_t all;
      MPI_Reduce(&trajectory, &all, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
      if (rank == 0) printf("step %7d  trajectory %016" PRIx64 "\n", step, all);
      fflush(stdout);
    }
  }
  MPI_Finalize();
}
