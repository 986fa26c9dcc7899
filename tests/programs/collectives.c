/* Checks every collective against values worked out locally, on communicators on both sides of each size at which
 * an algorithm changes, in blocking and non-blocking form. It passes on any correct MPI. */

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(condition) \
  ((condition) ? 0 : (fprintf(stderr, "line %d, rank %d of %d: %s\n", __LINE__, me, size, #condition), MPI_Abort(MPI_COMM_WORLD, 1)))
/* Makes a call in the form that this pass is testing. */
#define CALL(Blocking, Immediate, ...) \
  (immediate ? (MPI_##Immediate(__VA_ARGS__, &request), MPI_Wait(&request, MPI_STATUS_IGNORE)) : MPI_##Blocking(__VA_ARGS__))
#define EACH(index, count) for (int index = 0; index < (count); index++)

enum { MOST_RANKS = 64, LARGE = 20011, PIECE = 65536 };

static int me, size, immediate;
static MPI_Request request;

static int value(int from, int to, int index) { return from * 1000003 + to * 1009 + index; }

/* x -> scale * x + shift. Composing these is associative but not commutative, so it shows any change of order. */
typedef struct {
  uint32_t scale, shift;
} Map;
static MPI_Datatype map_type;
static MPI_Op compose;

static Map map_of(int rank, int index) { return (Map){2 * (rank + index) + 3, rank * 7 + index}; }
static Map then(Map first, Map second) { return (Map){first.scale * second.scale, first.shift * second.scale + second.shift}; }

static void compose_all(void *in, void *inout, int *count, MPI_Datatype *type) {
  CHECK(*type == map_type);
  EACH(index, *count) ((Map *)inout)[index] = then(((Map *)in)[index], ((Map *)inout)[index]);
}

static int is_composed(Map found, int ranks, int index) {
  Map expected = {1, 0};
  EACH(rank, ranks) expected = then(expected, map_of(rank, index));
  return found.scale == expected.scale && found.shift == expected.shift;
}

static void reductions(MPI_Comm comm, int count, int root) {
  static Map mine[LARGE], result[LARGE];
  EACH(index, count) mine[index] = map_of(me, index);
  CALL(Reduce, Ireduce, mine, result, count, map_type, compose, root, comm);
  if (me == root) EACH(index, count) CHECK(is_composed(result[index], size, index));
  CALL(Scan, Iscan, mine, result, count, map_type, compose, comm);
  EACH(index, count) CHECK(is_composed(result[index], me + 1, index));
  CALL(Exscan, Iexscan, mine, result, count, map_type, compose, comm);
  if (me > 0) EACH(index, count) CHECK(is_composed(result[index], me, index));
  CALL(Reduce_scatter_block, Ireduce_scatter_block, mine, result, count / size, map_type, compose, comm);
  EACH(index, count / size) CHECK(is_composed(result[index], size, me * (count / size) + index));
  CALL(Allreduce, Iallreduce, MPI_IN_PLACE, mine, count, map_type, compose, comm);
  EACH(index, count) CHECK(is_composed(mine[index], size, index));
}

static void movements(MPI_Comm comm, int root) {
  int counts[MOST_RANKS], places[MOST_RANKS], all[3 * MOST_RANKS] = {0}, mine[3] = {0};
  /* Some blocks are empty, and they lie in reverse order. */
  EACH(rank, size) counts[rank] = rank % 4, places[rank] = 3 * (size - 1 - rank);
  EACH(index, counts[me]) mine[index] = value(me, root, index);

  CALL(Gatherv, Igatherv, mine, counts[me], MPI_INT, all, counts, places, MPI_INT, root, comm);
  if (me == root) EACH(rank, size) EACH(index, counts[rank]) CHECK(all[places[rank] + index]++ == value(rank, root, index));
  CALL(Scatterv, Iscatterv, all, counts, places, MPI_INT, mine, counts[me], MPI_INT, root, comm);
  EACH(index, counts[me]) CHECK(mine[index]++ == value(me, root, index) + 1);
  CALL(Allgatherv, Iallgatherv, mine, counts[me], MPI_INT, all, counts, places, MPI_INT, comm);
  EACH(rank, size) EACH(index, counts[rank]) CHECK(all[places[rank] + index] == value(rank, root, index) + 2);

  EACH(rank, size) EACH(index, 3) all[3 * rank + index] = value(me, rank, index);
  CALL(Alltoall, Ialltoall, MPI_IN_PLACE, 3, MPI_INT, all, 3, MPI_INT, comm);
  EACH(rank, size) EACH(index, 3) CHECK(all[3 * rank + index] == value(rank, me, index));
  CALL(Bcast, Ibcast, all, 3 * size, MPI_INT, root, comm);
  EACH(rank, size) CHECK(all[3 * rank] == value(rank, root, 0));
}

/* Blocks of just under, at and over the size of the library's pieces. Every third rank sends every other number of its
 * memory, and every second receives so. */
static void large_blocks(MPI_Comm comm, int count) {
  MPI_Datatype spaced, types[3] = {0, MPI_INT};
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  types[2] = spaced;
  int out = 1 + (me % 3 == 2), in = 1 + me % 2;
  int *sent = malloc(2 * sizeof(int) * count * size), *received = malloc(2 * sizeof(int) * count * size);
  EACH(rank, size) EACH(index, count) sent[out * (rank * count + index)] = value(me, rank, index);
  CALL(Alltoall, Ialltoall, sent, count, types[out], received, count, types[in], comm);
  EACH(rank, size) EACH(index, count) CHECK(received[in * (rank * count + index)] == value(rank, me, index));
  CALL(Alltoall, Ialltoall, MPI_IN_PLACE, 0, MPI_INT, received, count, types[in], comm);
  EACH(rank, size) EACH(index, count) CHECK(received[in * (rank * count + index)] == value(me, rank, index));
  MPI_Type_free(&spaced);
  free(sent), free(received);
}

/* Even and odd ranks face each other. */
static void between_groups(MPI_Comm comm) {
  MPI_Comm half, both, merged;
  int others, all[MOST_RANKS], sum, expected = 0, merged_rank;
  MPI_Comm_split(comm, me % 2, me, &half);
  MPI_Intercomm_create(half, 0, comm, 1 - me % 2, 7, &both);
  MPI_Comm_remote_size(both, &others);
  CALL(Allgather, Iallgather, &me, 1, MPI_INT, all, 1, MPI_INT, both);
  EACH(rank, others) CHECK(all[rank] == 2 * rank + 1 - me % 2), expected += all[rank];
  CALL(Allreduce, Iallreduce, &me, &sum, 1, MPI_INT, MPI_SUM, both);
  CHECK(sum == expected);
  MPI_Intercomm_merge(both, me % 2, &merged);
  MPI_Comm_rank(merged, &merged_rank);
  CHECK(merged_rank == me / 2 + (me % 2 ? others : 0));
  MPI_Comm_free(&merged), MPI_Comm_free(&both), MPI_Comm_free(&half);
}

/* Ranks that block in a receive must still carry an earlier collective forward, or the last rank never sends. */
static void progress_while_blocked(MPI_Comm comm) {
  int token = 0, sum;
  MPI_Iallreduce(&me, &sum, 1, MPI_INT, MPI_SUM, comm, &request);
  if (me == size - 1) MPI_Wait(&request, MPI_STATUS_IGNORE);
  else MPI_Recv(&token, 1, MPI_INT, me + 1, 0, comm, MPI_STATUS_IGNORE);
  if (me > 0) MPI_Ssend(&token, 1, MPI_INT, me - 1, 0, comm);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(sum == size * (size - 1) / 2);
}

int main(int argc, char **argv) {
  int world_rank, world_size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  CHECK(world_size <= MOST_RANKS);
  MPI_Type_contiguous(2, MPI_UINT32_T, &map_type);
  MPI_Type_commit(&map_type);
  MPI_Op_create(compose_all, 0, &compose);

  for (size = 1; size <= world_size; size++) {
    MPI_Comm comm;
    MPI_Comm_split(MPI_COMM_WORLD, world_rank < size ? 0 : MPI_UNDEFINED, -world_rank, &comm);
    if (comm == MPI_COMM_NULL) continue;
    MPI_Comm_rank(comm, &me);
    CHECK(me == size - 1 - world_rank);
    for (immediate = 0; immediate < 2; immediate++) {
      int root = immediate ? size - 1 : size / 3;
      reductions(comm, 70, root), reductions(comm, LARGE, root), movements(comm, root);
      if (size == 6) large_blocks(comm, PIECE - 1), large_blocks(comm, PIECE), large_blocks(comm, 3 * PIECE), large_blocks(comm, 7 * PIECE / 2);
      if (size > 1) between_groups(comm);
    }
    progress_while_blocked(comm);
    MPI_Comm_free(&comm);
    if (world_rank == 0) printf("%d ranks agree\n", size), fflush(stdout);
  }
  MPI_Finalize();
}
