/* buffering HOW COUNT: ranks 0 to 2 need so many messages of 1 MiB in transit, by MPI_Send. Meanwhile ranks 3 and 4 keep working.
 *   ring      each sends all to the next before it receives
 *   threads   the same under MPI_THREAD_MULTIPLE, beside an idle thread
 *   chain     rank 0 sends all to rank 1, which first waits for rank 2, which waits for rank 0's last message
 *   wildcard  rank 1 first waits for that last message itself, by MPI_ANY_SOURCE
 *   poll      or by MPI_Iprobe
 *   task      rank 0 sends all during a reduction that rank 1 waits for first */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define IS(name) !strcmp(argv[1], name)
#define W MPI_COMM_WORLD
enum { WORDS = 1 << 17, DATA = 0, LAST = 1, STOP = 2 };
static long field[WORDS];

static void *idle(void *unused) {
  for (;;) pause();
}

static void work(int me) {
  for (int done = 0, theirs; !done; done |= theirs, usleep(10000)) {
    if (me == 3) MPI_Iprobe(0, STOP, W, &done, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&done, 1, MPI_INT, 7 - me, 0, &theirs, 1, MPI_INT, 7 - me, 0, W, MPI_STATUS_IGNORE);
  }
  if (me == 3) MPI_Recv(NULL, 0, MPI_INT, 0, STOP, W, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
  int me, provided, sum, count = atoi(argv[2]), is_ring = IS("ring") || IS("threads");
  pthread_t thread;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Init_thread(&argc, &argv, IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(W, &me);
  if (IS("threads")) pthread_create(&thread, NULL, idle, NULL);
  if (IS("task")) MPI_Iallreduce(&me, &sum, 1, MPI_INT, MPI_SUM, W, &request);
  for (int i = 0; i < count && (me == 0 || is_ring && me < 3); i++)
    field[0] = field[WORDS - 1] = i, MPI_Send(field, WORDS, MPI_LONG, (me + 1) % 3, DATA, W);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (me > 2) work(me);
  if (me == 0) MPI_Send(NULL, 0, MPI_INT, IS("chain") ? 2 : 1, LAST, W);
  if (me == 2 && IS("chain")) MPI_Recv(NULL, 0, MPI_INT, 0, LAST, W, MPI_STATUS_IGNORE), MPI_Send(NULL, 0, MPI_INT, 1, LAST, W);
  for (int found = 0; me == 1 && IS("poll") && !found;) MPI_Iprobe(0, LAST, W, &found, MPI_STATUS_IGNORE);
  if (me == 1 && !IS("task")) MPI_Recv(NULL, 0, MPI_INT, IS("wildcard") ? MPI_ANY_SOURCE : IS("chain") ? 2 : 0, LAST, W, MPI_STATUS_IGNORE);
  for (int i = 0; i < count && (me == 1 || is_ring && me < 3); i++) {
    MPI_Recv(field, WORDS, MPI_LONG, (me + 2) % 3, DATA, W, MPI_STATUS_IGNORE);
    if (field[0] != i || field[WORDS - 1] != i) MPI_Abort(W, 9);
  }
  if (me == 1 && IS("task")) MPI_Recv(NULL, 0, MPI_INT, 0, LAST, W, MPI_STATUS_IGNORE);
  if (me == 0) MPI_Send(NULL, 0, MPI_INT, 3, STOP, W);
  MPI_Finalize();
}
