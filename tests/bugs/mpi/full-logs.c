/* Streams of 1 MiB messages that fill the logs. It prints how many were sent too early, as send-no-progress.c does. With "collective"
 * (argv[2]) that program's stream is of broadcasts. With "threads", each of two ranks sends on one thread and, after a while,
 * receives on another; a message is too early if it was sent before half as many had been received. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { PIECE = 1 << 20 };
static int me, pieces, ahead;
static atomic_int received;
static MPI_Comm pair;

static void *receive(void *unused) {
  char *piece = malloc(PIECE);
  for (sleep(2); received < pieces; received++) MPI_Recv(piece, PIECE, MPI_BYTE, 1 - me, 0, pair, MPI_STATUS_IGNORE);
  return unused;
}

static void among_threads(double *piece) {
  pthread_t other;
  pthread_create(&other, NULL, receive, NULL);
  for (int i = 0; i < pieces; i++) MPI_Send(piece, PIECE, MPI_BYTE, 1 - me, 0, pair), ahead += received < i / 2;
  pthread_join(other, NULL);
}

static void in_collective(double *piece) {
  int word = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (me == 0) MPI_Irecv(&word, 1, MPI_INT, 1, 0, pair, &request);
  else sleep(2), MPI_Ssend(&word, 1, MPI_INT, 0, 0, pair);
  double matched = MPI_Wtime();
  for (int i = 0; i < pieces; i++) {
    piece[0] = MPI_Wtime();
    MPI_Bcast(piece, PIECE, MPI_BYTE, 0, pair);
    ahead += piece[0] < matched;
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
  int level;
  pieces = atoi(argv[1]);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_split(MPI_COMM_WORLD, me < 2, me, &pair);
  if (me < 2) (argv[2][0] == 't' ? among_threads : in_collective)(calloc(PIECE, 1));
  if (me == 1) printf("%d\n", ahead);
  MPI_Finalize();
}
