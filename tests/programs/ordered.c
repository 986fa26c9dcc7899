/* In an active epoch, operations are applied in the order of their origins' ranks, however late each was made. Then a put
 * beyond the window's end must be an error, and not a write. */

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int me, ranks, one = 1, cells[2] = {0}, tickets[2], class, wrong;
  MPI_Win window;
  MPI_Group all;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Win_create(cells, sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int epoch = 0, target = ranks / 2; epoch < 2; epoch++) {
    if (epoch == 0) MPI_Win_fence(0, window);
    if (epoch == 1) MPI_Win_post(all, 0, window), MPI_Win_start(all, 0, window);
    usleep(2000 * (ranks - me));
    MPI_Fetch_and_op(&one, &tickets[epoch], MPI_INT, target, 0, MPI_SUM, window);
    if (epoch == 0) MPI_Win_fence(0, window);
    if (epoch == 1) MPI_Win_complete(window), MPI_Win_wait(window);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Put(&one, 1, MPI_INT, 0, 1, 1, MPI_INT, window);
  MPI_Error_class(MPI_Win_unlock(0, window), &class);
  MPI_Win_free(&window);
  int is_wrong = tickets[0] != me || tickets[1] != ranks + me || class != MPI_ERR_RMA_RANGE || cells[1] != 0;
  MPI_Reduce(&is_wrong, &wrong, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (me == 0) printf("%d wrong\n", wrong);
  MPI_Finalize();
}
