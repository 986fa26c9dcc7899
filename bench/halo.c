/* Times a halo exchange among four neighbours, by send and receive and by put and fence, in alternating batches.
 * Arguments: the side of each rank's square, and whether a step also relaxes the square (1) or only exchanges (0). */

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { BATCHES = 21, STEPS = 200 };

static int side, width, neighbours[4], edges[4], ghosts[4];
static MPI_Datatype shapes[2];
static double *grid, *next;
static MPI_Comm comm;
static MPI_Win window;

static void by_messages(void) {
  MPI_Request requests[8];
  for (int way = 0; way < 4; way++) MPI_Irecv(grid + ghosts[way], 1, shapes[way / 2], neighbours[way], way ^ 1, comm, &requests[way]);
  for (int way = 0; way < 4; way++) MPI_Isend(grid + edges[way], 1, shapes[way / 2], neighbours[way], way, comm, &requests[4 + way]);
  MPI_Status statuses[8];
  MPI_Waitall(8, requests, statuses);
}

static void by_puts(int opening) {
  MPI_Win_fence(opening, window);
  for (int way = 0; way < 4; way++)
    MPI_Put(grid + edges[way], 1, shapes[way / 2], neighbours[way], ghosts[way ^ 1], 1, shapes[way / 2], window);
  MPI_Win_fence(0, window);
}

static void relax(void) {
  for (int at = width + 1; at < (side + 1) * width - 1; at++) next[at] = (grid[at - 1] + grid[at + 1] + grid[at - width] + grid[at + width]) / 4;
  for (int at = width + 1; at < (side + 1) * width - 1; at++) grid[at] = next[at];
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int argc, char **argv) {
  int me, ranks, sizes[2] = {0, 0}, relaxes = atoi(argv[2]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Dims_create(ranks, 2, sizes);
  MPI_Cart_create(MPI_COMM_WORLD, 2, sizes, (int[]){1, 1}, 0, &comm);
  for (int axis = 0; axis < 2; axis++) MPI_Cart_shift(comm, axis, 1, &neighbours[2 * axis], &neighbours[2 * axis + 1]);
  side = atoi(argv[1]), width = side + 2;
  grid = calloc(width * width, sizeof *grid), next = calloc(width * width, sizeof *grid);
  edges[0] = edges[2] = width + 1, edges[1] = side * width + 1, edges[3] = width + side;
  ghosts[0] = 1, ghosts[1] = (side + 1) * width + 1, ghosts[2] = width, ghosts[3] = width + side + 1;
  MPI_Type_contiguous(side, MPI_DOUBLE, &shapes[0]), MPI_Type_commit(&shapes[0]);
  MPI_Type_vector(side, 1, width, MPI_DOUBLE, &shapes[1]), MPI_Type_commit(&shapes[1]);
  double seconds[3][BATCHES];
  for (int batch = 0; batch < BATCHES; batch++) {
    for (int way = 0; way < 3; way++) {
      /* The messages are timed without a window, as a program that uses none would run. */
      if (way == 1) MPI_Win_create(grid, width * width * sizeof *grid, sizeof *grid, MPI_INFO_NULL, comm, &window);
      MPI_Barrier(comm);
      double began = MPI_Wtime();
      for (int step = 0; step < STEPS; step++) {
        way == 0 ? by_messages() : by_puts(way == 1 ? MPI_MODE_NOPRECEDE : 0);
        if (relaxes) relax();
      }
      seconds[way][batch] = (MPI_Wtime() - began) / STEPS;
    }
    MPI_Win_free(&window);
  }
  for (int way = 0; way < 3; way++) qsort(seconds[way], BATCHES, sizeof(double), ascending);
  double messages = seconds[0][BATCHES / 2];
  if (me == 0)
    printf("messages %.1f us; puts %.2f times that, or %.2f if no fence has an assertion\n", 1e6 * messages,
           seconds[1][BATCHES / 2] / messages, seconds[2][BATCHES / 2] / messages);
  MPI_Finalize();
}
