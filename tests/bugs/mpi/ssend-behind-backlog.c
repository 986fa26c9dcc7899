/* ssend-behind-backlog BYTES: rank 1 posts 41 receives from rank 0, and waits for rank 2, which waits for rank 0.
 * That sends 40 messages of this size, and then prints how long an MPI_Ssend takes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#define W MPI_COMM_WORLD
enum { PLAIN = 40 };

int main(int argc, char **argv) {
  int me, bytes = atoi(argv[1]);
  char *data = calloc(PLAIN + 1, bytes);
  MPI_Request requests[PLAIN + 1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(W, &me);
  if (me == 0) {
    for (int at = 0; at < PLAIN; at++) MPI_Send(data, bytes, MPI_BYTE, 1, 0, W);
    double began = MPI_Wtime();
    MPI_Ssend(NULL, 0, MPI_BYTE, 1, 0, W);
    printf("%.1f\n", MPI_Wtime() - began);
    MPI_Send(NULL, 0, MPI_BYTE, 2, 0, W);
  } else if (me == 1) {
    for (int at = 0; at <= PLAIN; at++) MPI_Irecv(data + at * bytes, bytes, MPI_BYTE, 0, 0, W, &requests[at]);
    MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, W, MPI_STATUS_IGNORE);
    MPI_Waitall(PLAIN + 1, requests, MPI_STATUSES_IGNORE);
  } else {
    MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, W, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_BYTE, 1, 0, W);
  }
  MPI_Finalize();
}
