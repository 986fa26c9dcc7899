/* Ranks 0 and 1 draw a ticket each from rank 2. Before that, rank 0 looks twice for a message that rank 1 sends only afterwards,
 * and does not wait for it. Rank 1 is late by argv[1] milliseconds. Rank 0 prints its ticket. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int me, cell = 0, one = 1, ticket, flag;
  MPI_Win window;
  MPI_Group all, origins, target;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Group_incl(all, 2, (int[]){0, 1}, &origins), MPI_Group_incl(all, 1, (int[]){2}, &target);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (me == 2) MPI_Win_post(origins, 0, window), MPI_Win_wait(window);
  if (me == 1) usleep(1000 * atoi(argv[1]));
  if (me == 0) {
    MPI_Irecv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    for (int look = 0; look < 2; look++) usleep(500000), MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
    usleep(500000);
  }
  if (me < 2) {
    MPI_Win_start(target, 0, window);
    MPI_Fetch_and_op(&one, &ticket, MPI_INT, 2, 0, MPI_SUM, window);
    MPI_Win_complete(window);
  }
  if (me == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (me == 0) MPI_Wait(&request, MPI_STATUS_IGNORE), printf("%d\n", ticket);
  MPI_Win_free(&window);
  MPI_Finalize();
}
