// What OpenCoarrays does for Fortran's `event wait` and `event post`. With an argument, the poster's lock is shared.
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  int rank, one = 1;
  volatile int *event;
  MPI_Win window;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &event, &window);
  *event = 0;
  if (rank == 0) MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    while (!*event) MPI_Win_sync(window), MPI_Win_flush(0, window);
    MPI_Win_unlock_all(window);
  } else {
    MPI_Win_lock(count > 1 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_free(&window);
  puts("right");
  MPI_Finalize();
}
