/* starts HOW MIB: rank 0 starts to send so much to each other rank.
 *   ibcast   by one MPI_Ibcast, and `ibcasts` by two that it tests. The others join once it has made a file, after its calls and a short send
 *   tested   by MPI_Isend, 256 KiB each, and it ends the requests that are over as it goes. The others wait for that file too
 *   freed    the same, but it frees each request
 *   awaited  the same, but it waits for the first half together, and leaves the rest open
 *   dealt    by MPI_Send, which does need buffering. The others first wait for the short message, by MPI_ANY_SOURCE */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define IS(name) !strcmp(argv[1], name)
#define W MPI_COMM_WORLD
enum { WORDS = 1 << 15 };

int main(int argc, char **argv) {
  int me, size, open = 0, ended, pieces = 4 * atoi(argv[2]), casts = IS("ibcast") ? 1 : IS("ibcasts") ? 2 : 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(W, &me);
  MPI_Comm_size(W, &size);
  long(*data)[WORDS] = calloc(pieces, sizeof *data);
  MPI_Request *requests = calloc((pieces + 1) * size, sizeof *requests);
  int *places = calloc((pieces + 1) * size, sizeof *places);
  for (int at = 0; me == 0 && at < pieces; at++) data[at][WORDS - 1] = at + 1;
  double began = MPI_Wtime();
  while (!IS("dealt") && me > 0 && access("started", F_OK)) usleep(10000);
  for (; open < casts; open++) MPI_Ibcast(data[open * pieces / casts], pieces / casts * WORDS, MPI_LONG, 0, W, &requests[open]);
  for (int to = 1; !casts && me == 0 && to < size; to++)
    for (int at = 0; at < pieces; at++) {
      if (IS("dealt")) MPI_Send(data[at], WORDS, MPI_LONG, to, 0, W);
      else MPI_Isend(data[at], WORDS, MPI_LONG, to, 0, W, &requests[open++]);
      if (IS("freed")) MPI_Request_free(&requests[--open]);
      if (IS("awaited") && at == pieces / 2) MPI_Waitall(at + 1, requests + open - at - 1, MPI_STATUSES_IGNORE);
      if (IS("tested")) MPI_Testsome(open, requests, &ended, places, MPI_STATUSES_IGNORE);
    }
  if (me == 0 && IS("ibcasts")) MPI_Testall(open, requests, &ended, MPI_STATUSES_IGNORE);
  for (int to = 1; me == 0 && to < size; to++)
    if (IS("awaited")) MPI_Isend(NULL, 0, MPI_INT, to, 1, W, &requests[open++]);
    else MPI_Send(NULL, 0, MPI_INT, to, 1, W);
  if (me == 0) printf("%.1f\n", MPI_Wtime() - began), fclose(fopen("started", "w"));
  if (me > 0) MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 1, W, MPI_STATUS_IGNORE);
  for (int at = 0; !casts && me > 0 && at < pieces; at++) MPI_Recv(data[at], WORDS, MPI_LONG, 0, 0, W, MPI_STATUS_IGNORE);
  MPI_Waitall(open, requests, MPI_STATUSES_IGNORE);
  for (int at = 0; at < pieces; at++)
    if (data[at][WORDS - 1] != at + 1) MPI_Abort(W, 9);
  MPI_Finalize();
}
