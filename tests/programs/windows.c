/* Epochs of every kind, on windows of every kind. An operation that is lost, doubled or applied in the wrong epoch changes
 * the round's digest. With an argument there are only fences. */

#include <string.h>

#include "rounds.h"

enum { SIDE = 32, CELLS = SIDE * SIDE, TICKETS = 3 };

static long grid[CELLS], *tally, *kept, attached[SIDE];
static MPI_Win created, allocated, dynamic, shared;
static MPI_Aint addresses[MOST_RANKS];
static MPI_Datatype column;
static MPI_Group beside;

static uint64_t fences(int round) {
  long row[SIDE], fetched[SIDE];
  for (int index = 0; index < SIDE; index++) row[index] = 1000 * me + index + round;
  for (int index = 0; index < CELLS; index++) grid[index] = me * index;
  MPI_Win_fence(MPI_MODE_NOPRECEDE, created);
  MPI_Put(row, SIDE, MPI_LONG, neighbour(1), 0, 1, column, created);
  MPI_Accumulate(row, SIDE, MPI_LONG, 0, 1, 1, column, MPI_SUM, created);
  linger();
  MPI_Accumulate(row, SIDE, MPI_LONG, neighbour(3), 1, 1, column, MPI_SUM, created);
  MPI_Win_fence(0, created);
  MPI_Get(fetched, SIDE, MPI_LONG, neighbour(-2), 1, 1, column, created);
  linger();
  MPI_Win_fence(MPI_MODE_NOSUCCEED, created);
  return mix_all(mix_all(0, grid, CELLS), fetched, SIDE);
}

static uint64_t posts(int round) {
  long value = me + round + 1, fetched[SIDE], before;
  MPI_Win_post(beside, 0, created);
  MPI_Win_start(beside, 0, created);
  MPI_Accumulate(&value, 1, MPI_LONG, neighbour(1), 2, 1, MPI_LONG, MPI_SUM, created);
  MPI_Get(fetched, SIDE, MPI_LONG, neighbour(-1), 0, 1, column, created);
  linger();
  MPI_Accumulate(&value, 1, MPI_LONG, neighbour(-1), 2, 1, MPI_LONG, MPI_SUM, created);
  MPI_Fetch_and_op(&value, &before, MPI_LONG, neighbour(1), 3, MPI_PROD, created);
  MPI_Win_complete(created);
  for (int over = 0; round == 1 && !over; usleep(200)) MPI_Win_test(created, &over);
  if (round != 1) MPI_Win_wait(created);
  return mix(mix_all(mix_all(0, grid, CELLS), fetched, SIDE), before);
}

/* Who gets which ticket depends on timing, but each must be given out once. */
static uint64_t atomics(void) {
  long one = 1, none = 0, claim = me + 1, ticket, holder, own[2] = {0}, all[2];
  MPI_Win_lock_all(0, allocated);
  for (int turn = 0; turn < TICKETS; turn++) {
    MPI_Fetch_and_op(&one, &ticket, MPI_LONG, ranks - 1, 0, MPI_SUM, allocated);
    linger();
    MPI_Win_flush(ranks - 1, allocated);
    own[0] += 1L << ticket;
  }
  MPI_Compare_and_swap(&claim, &none, &holder, MPI_LONG, 0, 1, allocated);
  MPI_Win_unlock_all(allocated);
  own[1] = holder == 0;
  MPI_Allreduce(own, all, 2, MPI_LONG, MPI_SUM, world);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, allocated);
  tally[0] = tally[1] = 0;
  MPI_Win_unlock(me, allocated);
  return mix_all(0, all, 2);
}

/* A read and a write that only the lock keeps together. */
static uint64_t locks(int round) {
  memset(attached, 0, sizeof attached);
  MPI_Barrier(world);
  for (int turn = 0; turn < 2; turn++) {
    int target = turn == 0 ? 0 : neighbour(2);
    long value;
    MPI_Request request;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, dynamic);
    MPI_Rget(&value, 1, MPI_LONG, target, addresses[target], 1, MPI_LONG, dynamic, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    linger();
    value += me + round + 1;
    MPI_Put(&value, 1, MPI_LONG, target, addresses[target], 1, MPI_LONG, dynamic);
    MPI_Win_unlock(target, dynamic);
  }
  MPI_Barrier(world);
  return attached[0];
}

/* The request forms, from what this rank keeps in its shared window. */
static uint64_t requests(int round) {
  long before;
  MPI_Request pending[3];
  MPI_Win_lock_all(0, shared);
  long value = me + round + 1;
  MPI_Accumulate(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_REPLACE, shared);
  MPI_Win_unlock_all(shared);
  MPI_Barrier(world);
  MPI_Win_lock_all(0, created);
  MPI_Rput(kept, 1, MPI_LONG, neighbour(1), 4, 1, MPI_LONG, created, &pending[0]);
  MPI_Raccumulate(kept, 1, MPI_LONG, 0, 5, 1, MPI_LONG, MPI_SUM, created, &pending[1]);
  MPI_Rget_accumulate(kept, 1, MPI_LONG, &before, 1, MPI_LONG, neighbour(-1), 6, 1, MPI_LONG, MPI_SUM, created, &pending[2]);
  linger();
  for (int index = 0; index < 3; index++) MPI_Wait(&pending[index], MPI_STATUS_IGNORE);
  MPI_Win_flush_all(created);
  MPI_Win_unlock_all(created);
  MPI_Barrier(world);
  return mix(mix_all(0, grid, SIDE), before);
}

static uint64_t one_round(int round) {
  uint64_t digest = fences(round);
  digest = mix(digest, posts(round));
  digest = mix(digest, atomics());
  digest = mix(digest, requests(round));
  return mix(digest, locks(round));
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  join(MPI_COMM_WORLD);
  MPI_Group all;
  MPI_Comm_group(world, &all);
  MPI_Group_incl(all, 2, (int[]){neighbour(-1), neighbour(1)}, &beside);
  MPI_Type_vector(SIDE, 1, SIDE, MPI_LONG, &column);
  MPI_Type_commit(&column);
  MPI_Win_create(grid, sizeof grid, sizeof(long), MPI_INFO_NULL, world, &created);
  MPI_Win_allocate(2 * sizeof(long), sizeof(long), MPI_INFO_NULL, world, &tally, &allocated);
  tally[0] = tally[1] = 0;
  MPI_Win_create_dynamic(MPI_INFO_NULL, world, &dynamic);
  MPI_Win_attach(dynamic, attached, sizeof attached);
  MPI_Get_address(attached, &addresses[me]);
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_AINT, addresses, 1, MPI_AINT, world);
  MPI_Comm machine, alone;
  MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_split(machine, me, 0, &alone);
  MPI_Win_allocate_shared(sizeof(long), sizeof(long), MPI_INFO_NULL, alone, &kept, &shared);
  run_rounds(argc > 1 ? fences : one_round);
  MPI_Win_detach(dynamic, attached);
  MPI_Win_free(&dynamic), MPI_Win_free(&allocated), MPI_Win_free(&created);
  MPI_Win_free(&shared), MPI_Comm_free(&alone), MPI_Comm_free(&machine);
  MPI_Type_free(&column);
  MPI_Finalize();
}
