/* Rank 0 sends synchronously to a slow rank 1 and to rank 2 in turn. When the first two replay, rank 2's answers are
 * there long before the sends that they answer. It runs until there is a file named `enough`. */

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { ROUNDS_A_LOOK = 100 };

int main(int argc, char **argv) {
  int me, go_on = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  for (int round = 1; go_on && me <= 2; round++) {
    if (me == 0) {
      go_on = round % ROUNDS_A_LOOK != 0 || access("enough", F_OK) != 0;
      for (int peer = 1; peer <= 2; peer++) MPI_Ssend(&go_on, 1, MPI_INT, peer, 0, MPI_COMM_WORLD);
    } else {
      if (me == 1) usleep(20000);
      MPI_Recv(&go_on, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) puts("done");
  MPI_Finalize();
}
