/* ssend-behind-many HOW: rank 1 posts 1,001 receives from rank 0, and waits for rank 2, which waits for rank 0. That sends its last
 * message by MPI_Ssend if HOW is `ssend`, and prints how long it took. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#define W MPI_COMM_WORLD
enum { PLAIN = 1000 };

int main(int argc, char **argv) {
  int me;
  MPI_Request requests[PLAIN + 1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(W, &me);
  if (me == 0) {
    double began = MPI_Wtime();
    for (int at = 0; at < PLAIN; at++) MPI_Send(NULL, 0, MPI_INT, 1, 0, W);
    (strcmp(argv[1], "ssend") ? MPI_Send : MPI_Ssend)(NULL, 0, MPI_INT, 1, 0, W);
    printf("%.1f\n", MPI_Wtime() - began);
    MPI_Send(NULL, 0, MPI_INT, 2, 0, W);
  } else if (me == 1) {
    for (int at = 0; at <= PLAIN; at++) MPI_Irecv(NULL, 0, MPI_INT, 0, 0, W, &requests[at]);
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, W, MPI_STATUS_IGNORE);
    MPI_Waitall(PLAIN + 1, requests, MPI_STATUSES_IGNORE);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, W, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, W);
  }
  MPI_Finalize();
}
