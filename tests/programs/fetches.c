/* Two origins draw a ticket each after MPI_Win_start. Before its turn the earlier one waits, in every way that there is,
 * for word that comes through the last rank, which has no window. If the later origin gives that word only after
 * MPI_Win_complete, it must be served first. If it gives it before, it must be served second, however late the word is.
 * The rounds go on until there is a file named `enough`. */

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { EARLIER = 0, LATER = 3 };
enum { RECEIVE, TEST, PROBE, SYNCHRONOUS, BARRIER, NON_BLOCKING, WILDCARD, LOCK, WAYS };

static int me, relay, cell, flag;
static MPI_Comm pair;
static MPI_Win tickets, flags;

static void await_word(int way) {
  MPI_Request request;
  int done = 0;
  if (way == PROBE) MPI_Probe(relay, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (way == RECEIVE || way == PROBE || way == WILDCARD)
    MPI_Recv(NULL, 0, MPI_INT, way == WILDCARD ? MPI_ANY_SOURCE : relay, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (way == TEST) MPI_Irecv(NULL, 0, MPI_INT, relay, 0, MPI_COMM_WORLD, &request);
  while (way == TEST && !done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  if (way == SYNCHRONOUS) MPI_Ssend(NULL, 0, MPI_INT, relay, 0, MPI_COMM_WORLD);
  if (way == BARRIER) MPI_Barrier(pair);
  if (way == NON_BLOCKING) MPI_Ibarrier(pair, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (way == LOCK) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, flags), MPI_Win_unlock(1, flags);
}

static void relay_word(int way) {
  MPI_Recv(NULL, 0, MPI_INT, LATER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  usleep(20000);
  if (way == BARRIER || way == NON_BLOCKING) await_word(way);
  else if (way == SYNCHRONOUS) MPI_Recv(NULL, 0, MPI_INT, EARLIER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  else if (way != LOCK) MPI_Send(NULL, 0, MPI_INT, EARLIER, 0, MPI_COMM_WORLD);
}

static void give_word(int way) {
  if (way == LOCK) MPI_Win_unlock(1, flags);
  MPI_Send(NULL, 0, MPI_INT, relay, 0, MPI_COMM_WORLD);
}

static MPI_Group group_of(int count, int *ranks) {
  MPI_Group all, some;
  MPI_Comm_group(MPI_COMM_WORLD, &all), MPI_Group_incl(all, count, ranks, &some), MPI_Group_free(&all);
  return some;
}

static int is_wrong(int way, int target, int word_comes_after) {
  int one = 1, ticket = 0;
  MPI_Group origins = group_of(2, (int[]){EARLIER, LATER}), targets = group_of(1, &target);
  if (me == LATER && way == LOCK) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, flags), MPI_Win_flush(1, flags);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == target) cell = 0, MPI_Win_post(origins, 0, tickets);
  if (me == relay) relay_word(way);
  if (me == EARLIER) await_word(way);
  if (me == LATER && !word_comes_after) give_word(way);
  if (me == EARLIER || me == LATER) {
    MPI_Win_start(targets, 0, tickets);
    MPI_Fetch_and_op(&one, &ticket, MPI_INT, target, 0, MPI_SUM, tickets);
    MPI_Win_complete(tickets);
  }
  if (me == LATER && word_comes_after) give_word(way);
  if (me == target) MPI_Win_wait(tickets);
  MPI_Group_free(&origins), MPI_Group_free(&targets);
  MPI_Barrier(MPI_COMM_WORLD);
  return ticket != (me == (word_comes_after ? EARLIER : LATER));
}

int main(int argc, char **argv) {
  MPI_Comm windowed;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &relay), relay--;
  MPI_Comm_split(MPI_COMM_WORLD, me == relay || me == EARLIER, me, &pair);
  MPI_Comm_split(MPI_COMM_WORLD, me == relay, me, &windowed);
  if (me != relay) MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, windowed, &tickets);
  if (me != relay) MPI_Win_create(&flag, sizeof flag, sizeof flag, MPI_INFO_NULL, windowed, &flags);
  for (int round = 0, go_on = 1; go_on; round++, MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
    int own = 0, wrong, targets[] = {5, EARLIER, LATER};
    for (int way = 0; way < WAYS; way++) {
      own += is_wrong(way, targets[(round + way) % 3], 1);
      /* Nobody can tell whom these two wait for. */
      if (way != WILDCARD && way != LOCK) own += is_wrong(way, targets[(round + way) % 3], 0);
    }
    MPI_Reduce(&own, &wrong, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (me == 0) printf("%d wrong\n", wrong), fflush(stdout), go_on = access("enough", F_OK) != 0;
  }
  if (me != relay) MPI_Win_free(&flags), MPI_Win_free(&tickets);
  MPI_Finalize();
}
