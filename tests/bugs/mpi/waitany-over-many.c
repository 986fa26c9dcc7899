/* waitany-over-many HOW: rank 0 starts 12,000 long sends to rank 1, and ends them one by one, by MPI_Waitany if HOW is `wait`
 * and otherwise by MPI_Testany. It prints how long that took. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#define W MPI_COMM_WORLD
enum { SENDS = 12000, BYTES = 1 << 16 };
static char data[BYTES];
static MPI_Request requests[SENDS];

int main(int argc, char **argv) {
  int me, place, ended;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(W, &me);
  for (int at = 0; at < SENDS; at++)
    if (me == 0) MPI_Isend(data, BYTES, MPI_BYTE, 1, 0, W, &requests[at]);
    else MPI_Recv(data, BYTES, MPI_BYTE, 0, 0, W, MPI_STATUS_IGNORE);
  MPI_Barrier(W);
  double began = MPI_Wtime();
  for (int left = SENDS; me == 0 && left > 0; left -= ended)
    if (strcmp(argv[1], "wait")) MPI_Testany(SENDS, requests, &place, &ended, MPI_STATUS_IGNORE);
    else MPI_Waitany(SENDS, requests, &place, MPI_STATUS_IGNORE), ended = 1;
  if (me == 0) printf("%.2f\n", MPI_Wtime() - began);
  MPI_Finalize();
}
