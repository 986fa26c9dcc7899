/* ahead HOW COUNT: rank 0 sends so many messages of 1 MiB to rank 1, which is the slower and checks each. Rank 0 then prints the
 * most that it has been ahead.
 *   send      by MPI_Send
 *   isend     by MPI_Isend, with two requests open
 *   bcast     by MPI_Bcast
 *   parts     by a partitioned send
 *   threads   by MPI_Send, while a second thread of each rank waits for a message
 *   wildcard  rank 2 sends too, and is the slow one. Rank 1 takes each step's two messages by MPI_ANY_SOURCE
 *   answers   by MPI_Bsend, so that the logs fill. Rank 1 writes a line to a file for each, and tells rank 2 */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define IS(name) !strcmp(how, name)
#define W MPI_COMM_WORLD
enum { WORDS = 1 << 17, LAST = 30000 };
static long field[2][WORDS];
static int me;
static MPI_Request parts;

static void *listener(void *unused) {
  MPI_Recv(NULL, 0, MPI_INT, me ^ 1, LAST, W, MPI_STATUS_IGNORE);
  return unused;
}

static void send(const char *how, int step) {
  static MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  long *words = field[step % 2];
  MPI_Wait(&requests[step % 2], MPI_STATUS_IGNORE);
  words[0] = words[WORDS - 1] = step;
  if (IS("isend")) MPI_Isend(words, WORDS, MPI_LONG, 1, step, W, &requests[step % 2]);
  else if (IS("parts")) field[0][0] = field[0][WORDS - 1] = step, MPI_Start(&parts), MPI_Pready(0, parts), MPI_Wait(&parts, MPI_STATUS_IGNORE);
  else if (IS("bcast")) MPI_Bcast(words, WORDS, MPI_LONG, 0, W);
  else (IS("answers") ? MPI_Bsend : MPI_Send)(words, WORDS, MPI_LONG, 1, step, W);
}

static void receive(const char *how, int step) {
  if (IS("bcast")) MPI_Bcast(field[0], WORDS, MPI_LONG, 0, W);
  else if (IS("parts")) MPI_Start(&parts), MPI_Wait(&parts, MPI_STATUS_IGNORE);
  else MPI_Recv(field[0], WORDS, MPI_LONG, IS("wildcard") ? MPI_ANY_SOURCE : 0, step, W, MPI_STATUS_IGNORE);
  if (field[0][0] != step || field[0][WORDS - 1] != step) MPI_Abort(W, 9);
}

int main(int argc, char **argv) {
  const char *how = argv[1];
  int count = atoi(argv[2]), provided, most = 0;
  double *own = calloc(count, sizeof *own), *received = calloc(count, sizeof *received);
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(W, &me);
  FILE *log = IS("answers") && me == 1 ? fopen("log", "w") : NULL;
  if (IS("answers")) MPI_Buffer_attach(malloc(1 << 30), 1 << 30);
  if (IS("parts") && me == 0) MPI_Psend_init(field[0], 1, WORDS, MPI_LONG, 1, 0, W, MPI_INFO_NULL, &parts);
  if (IS("parts") && me == 1) MPI_Precv_init(field[0], 1, WORDS, MPI_LONG, 0, 0, W, MPI_INFO_NULL, &parts);
  if (IS("threads")) pthread_create(&thread, NULL, listener, NULL);
  for (int step = 0; step < count; step++) {
    if (me == 0) send(how, step);
    if (me == 1) receive(how, step);
    if (me == 1 && IS("wildcard")) receive(how, step);
    if (me == (IS("wildcard") ? 2 : 1)) usleep(10000);
    if (me == 2 && IS("wildcard")) send(how, step);
    if (log) fprintf(log, "%d\n", step), fflush(log), MPI_Send(NULL, 0, MPI_INT, 2, 0, W);
    if (me == 2 && IS("answers")) MPI_Recv(NULL, 0, MPI_INT, 1, 0, W, MPI_STATUS_IGNORE);
    if (me == 1 && step % 50 == 0) printf("step %d\n", step), fflush(stdout);
    own[step] = MPI_Wtime();
  }
  if (IS("threads")) MPI_Send(NULL, 0, MPI_INT, me ^ 1, LAST, W), pthread_join(thread, NULL);
  if (me == 1) MPI_Send(own, count, MPI_DOUBLE, 0, 0, W);
  if (me == 0) MPI_Recv(received, count, MPI_DOUBLE, 1, 0, W, MPI_STATUS_IGNORE);
  for (int step = 0, behind = 0; me == 0 && step < count; step++) {
    while (behind < count && received[behind] < own[step]) behind++;
    if (step - behind > most) most = step - behind;
  }
  if (me == 0) printf("ahead %d\n", most);
  MPI_Finalize();
}
