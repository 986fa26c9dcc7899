/* Goes round a ring with every way to send, receive and wait, in an order that timing decides. Each rank sends a hash
 * of all that it has seen happen, and its neighbour checks that each hash extends the last. A restored rank that took
 * another path breaks the chain. It runs until there is a file named `enough`. */

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE

enum { ROUNDS_A_LINE = 20 };

static int left, right;
/* What happened in this round. */
static uint64_t path;

static void saw(int outcome) { path = path * 1000003 + outcome + 1; }

static void synchronous_sends_and_waits_for_any(void) {
  int from_left, from_right, index, zero = 0;
  MPI_Request requests[3];
  MPI_Irecv(&from_left, 1, MPI_INT, left, 0, WORLD, &requests[0]);
  MPI_Irecv(&from_right, 1, MPI_INT, right, 1, WORLD, &requests[1]);
  MPI_Ssend(&zero, 1, MPI_INT, right, 0, WORLD);
  MPI_Issend(&zero, 1, MPI_INT, left, 1, WORLD, &requests[2]);
  for (int turn = 0; turn < 3; turn++) MPI_Waitany(3, requests, &index, IGNORE), saw(index);
}

// Rank 0 waits for a message that comes only once it has answered a synchronous send, which is second in its queue.
static void a_synchronous_send_behind_an_ordinary_one(void) {
  int rank, values[3] = {0};
  MPI_Request requests[2];
  MPI_Comm_rank(WORLD, &rank);
  if (rank == 0) {
    MPI_Irecv(&values[0], 1, MPI_INT, 1, 8, WORLD, &requests[0]);
    MPI_Irecv(&values[1], 1, MPI_INT, 1, 9, WORLD, &requests[1]);
    MPI_Recv(&values[2], 1, MPI_INT, 2, 8, WORLD, IGNORE);
    for (int turn = 0; turn < 2; turn++) MPI_Wait(&requests[turn], IGNORE);
  } else if (rank == 1) {
    MPI_Send(values, 1, MPI_INT, 0, 8, WORLD);
    MPI_Ssend(values, 1, MPI_INT, 0, 9, WORLD);
    MPI_Send(values, 1, MPI_INT, 2, 8, WORLD);
  } else if (rank == 2) {
    MPI_Recv(values, 1, MPI_INT, 1, 8, WORLD, IGNORE);
    MPI_Send(values, 1, MPI_INT, 0, 8, WORLD);
  }
}

static void probes_beside_a_collective(void) {
  int value = 1, sum, flag = 0;
  MPI_Request request;
  MPI_Message message;
  MPI_Status status;
  MPI_Iallreduce(&value, &sum, 1, MPI_INT, MPI_SUM, WORLD, &request);
  MPI_Send(&value, 1, MPI_INT, left, 2, WORLD);
  MPI_Send(&value, 1, MPI_INT, right, 2, WORLD);
  for (int turn = 0; turn < 2; turn++) {
    int got;
    do MPI_Improbe(MPI_ANY_SOURCE, 2, WORLD, &flag, &message, &status), saw(flag);
    while (!flag);
    MPI_Mrecv(&got, 1, MPI_INT, &message, IGNORE), saw(status.MPI_SOURCE);
  }
  do MPI_Test(&request, &flag, IGNORE), saw(flag);
  while (!flag);
}

static void a_cancel_that_races_its_message(void) {
  int value = 0, got, cancelled;
  MPI_Request request;
  MPI_Status status;
  MPI_Irecv(&got, 1, MPI_INT, left, 3, WORLD, &request);
  MPI_Send(&value, 1, MPI_INT, right, 3, WORLD);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &cancelled), saw(cancelled);
  if (cancelled) MPI_Recv(&got, 1, MPI_INT, left, 3, WORLD, IGNORE);
}

int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  left = (rank + size - 1) % size, right = (rank + 1) % size;
  a_synchronous_send_behind_an_ordinary_one();
  MPI_Barrier(WORLD);
  uint64_t told = 0, heard = 0;
  for (int round = 1, enough = 0; !enough; round++) {
    path = 0;
    synchronous_sends_and_waits_for_any();
    probes_beside_a_collective();
    a_cancel_that_races_its_message();
    uint64_t mine[2] = {path, told = told * 31 + path}, theirs[2];
    MPI_Sendrecv(mine, 2, MPI_UINT64_T, right, 4, theirs, 2, MPI_UINT64_T, left, 4, WORLD, IGNORE);
    heard = heard * 31 + theirs[0];
    int disputes = heard != theirs[1];
    MPI_Allreduce(MPI_IN_PLACE, &disputes, 1, MPI_INT, MPI_SUM, WORLD);
    if (round % ROUNDS_A_LINE) continue;
    if (rank == 0) printf("%d: %d disputes\n", round / ROUNDS_A_LINE, disputes), fflush(stdout), enough = access("enough", F_OK) == 0;
    MPI_Bcast(&enough, 1, MPI_INT, 0, WORLD);
  }
  MPI_Finalize();
}
