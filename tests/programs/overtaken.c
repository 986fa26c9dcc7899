/* Rank 0 waits for a slow rank 1, reads its window, and only then tells rank 2 to overwrite it. When the first two replay,
 * rank 2's request is there before that wait, and must not be served in it. With an argument the wait is in a fence. */

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int me, cell = 1, seen = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (me == 1) sleep(1);
  if (argc > 1) MPI_Win_fence(0, window);
  if (argc == 1 && me == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (argc == 1 && me == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (me == 0) {
    MPI_Send(&cell, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
    while (access("enough", F_OK) != 0) usleep(100000);
  }
  if (me == 2) {
    MPI_Recv(&seen, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("first %d\n", seen++), fflush(stdout);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Put(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_free(&window);
  if (me == 0) printf("then %d\n", cell);
  MPI_Finalize();
}
