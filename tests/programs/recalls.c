/* Each rank cancels synchronous sends to its right neighbour. Either the cancellation or the send must succeed, never
 * both and never neither. It runs until there is a file named `enough`. */

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE

enum { ROUNDS_A_LINE = 10 };
enum { RECALLED, FOLLOWING, VERDICT };

static int left, right;

static int cancel(MPI_Request *request) {
  int cancelled;
  MPI_Status status;
  MPI_Cancel(request);
  MPI_Wait(request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

// With `read_first`, the receiver takes the message from its port, unmatched, before the recall. Returns the errors.
static int a_send_that_nobody_receives(int read_first) {
  int stale = -1, fresh = 1, got;
  MPI_Request request;
  MPI_Issend(&stale, 1, MPI_INT, right, RECALLED, WORLD, &request);
  if (read_first) {
    MPI_Sendrecv(&fresh, 1, MPI_INT, right, FOLLOWING, &got, 1, MPI_INT, left, FOLLOWING, WORLD, IGNORE);
    MPI_Barrier(WORLD);
  }
  int cancelled = cancel(&request);
  MPI_Barrier(WORLD);
  MPI_Sendrecv(&fresh, 1, MPI_INT, right, RECALLED, &got, 1, MPI_INT, left, RECALLED, WORLD, IGNORE);
  return !cancelled + (got != fresh);
}

static int a_recall_that_races_a_receive(int round) {
  int got = 0, theirs;
  MPI_Request send, receive;
  MPI_Issend(&round, 1, MPI_INT, right, RECALLED, WORLD, &send);
  MPI_Irecv(&got, 1, MPI_INT, left, RECALLED, WORLD, &receive);
  int mine = cancel(&send);
  MPI_Sendrecv(&mine, 1, MPI_INT, right, VERDICT, &theirs, 1, MPI_INT, left, VERDICT, WORLD, IGNORE);
  int unmatched = cancel(&receive);
  MPI_Barrier(WORLD);
  return unmatched != theirs || got != (theirs ? 0 : round);
}

// The receiver is in an ordinary receive, and knows nothing of the send.
static int a_recall_from_a_rank_that_waits(int rank) {
  int value = 0, cancelled = 1;
  MPI_Request request;
  if (rank == 0) {
    MPI_Issend(&value, 1, MPI_INT, right, RECALLED, WORLD, &request);
    cancelled = cancel(&request);
  }
  MPI_Bcast(&value, 1, MPI_INT, 0, WORLD);
  return !cancelled;
}

int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  left = (rank + size - 1) % size, right = (rank + 1) % size;
  int errors = a_recall_from_a_rank_that_waits(rank);
  for (int round = 1, enough = 0; !enough; round++) {
    errors += a_send_that_nobody_receives(0);
    errors += a_send_that_nobody_receives(1);
    errors += a_recall_that_races_a_receive(round);
    if (round % ROUNDS_A_LINE) continue;
    MPI_Allreduce(MPI_IN_PLACE, &errors, 1, MPI_INT, MPI_MAX, WORLD);
    if (rank == 0) printf("%d: %d errors\n", round / ROUNDS_A_LINE, errors), fflush(stdout), enough = access("enough", F_OK) == 0;
    MPI_Bcast(&enough, 1, MPI_INT, 0, WORLD);
  }
  MPI_Finalize();
}
