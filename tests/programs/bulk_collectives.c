/* Checks the collectives whose algorithms depend on the amount of data, on communicators of the sizes that the arguments give.
 * Each call is blocking, non-blocking and persistent in turn, and ranks describe the same data by different types. It goes round
 * again until there is a file `enough`. It passes on any correct MPI, and prints a hash of the bits of floating-point results. */

#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition) \
  ((condition) ? 0 : (fprintf(stderr, "line %d, rank %d of %d: %s\n", __LINE__, me, size, #condition), MPI_Abort(MPI_COMM_WORLD, 1)))
#define WAIT MPI_Wait(&request, MPI_STATUS_IGNORE)
#define CALL(Blocking, Immediate, ...)                                \
  (form == 0   ? MPI_##Blocking(__VA_ARGS__)                          \
   : form == 1 ? (MPI_##Immediate(__VA_ARGS__, &request), WAIT)       \
               : (MPI_##Blocking##_init(__VA_ARGS__, MPI_INFO_NULL, &request), MPI_Start(&request), WAIT, MPI_Request_free(&request)))
#define EACH(index, count) for (int index = 0; index < (count); index++)

enum { MOST_RANKS = 80, MOST = 700000, GAP = -1, BROADCAST_PIECE = 16400 };

static int me, size, form, root, in_place;
static MPI_Comm comm;
static MPI_Request request;
static uint64_t hash;
static int ours[MOST], all[MOST];

/* Two ints: side by side on some ranks, each before a gap on others. */
static MPI_Datatype unit, spaced_pair;
static int units_a_pair, spacing;

static int value(int from, int to, int index) { return from * 1000003 + to * 100003 + index; }
static void fill(int *data, int pairs, int from, int to) { EACH(index, 2 * pairs) data[index * spacing] = value(from, to, index); }
static void clear(int pairs) { EACH(index, 2 * pairs * spacing + 1) all[index] = GAP; }
static int *pair_at(int *data, int pair) { return data + 2 * pair * spacing; }
static void check(const int *data, int pairs, int from, int to) {
  EACH(index, 2 * pairs) CHECK(data[index * spacing] == value(from, to, index) && (spacing == 1 || data[2 * index + 1] == GAP));
}

static void broadcast(int pairs) {
  clear(pairs);
  if (me == root) fill(all, pairs, root, 0);
  CALL(Bcast, Ibcast, all, pairs * units_a_pair, unit, root, comm);
  check(all, pairs, root, 0), CHECK(*pair_at(all, pairs) == GAP);
}

static void allgathers(int pairs) {
  clear(size * pairs), fill(in_place ? pair_at(all, me * pairs) : ours, pairs, me, 0);
  CALL(Allgather, Iallgather, in_place ? MPI_IN_PLACE : ours, pairs * units_a_pair, unit, all, pairs * units_a_pair, unit, comm);
  EACH(rank, size) check(pair_at(all, rank * pairs), pairs, rank, 0);
  /* Blocks lie in reverse order. Some are empty, or all but the root's. */
  EACH(skewed, 2) {
    int lengths[MOST_RANKS], counts[MOST_RANKS], places[MOST_RANKS];
    EACH(rank, size) {
      lengths[rank] = skewed ? pairs * (rank == root) : pairs * (rank % 4) / 3;
      counts[rank] = lengths[rank] * units_a_pair, places[rank] = (size - 1 - rank) * pairs * units_a_pair;
    }
    clear(size * pairs), fill(in_place ? pair_at(all, (size - 1 - me) * pairs) : ours, lengths[me], me, 1);
    CALL(Allgatherv, Iallgatherv, in_place ? MPI_IN_PLACE : ours, counts[me], unit, all, counts, places, unit, comm);
    EACH(rank, size) check(pair_at(all, (size - 1 - rank) * pairs), lengths[rank], rank, 1);
  }
}

static void alltoall(int pairs) {
  clear(size * pairs);
  EACH(rank, size) fill(pair_at(in_place ? all : ours, rank * pairs), pairs, me, rank);
  CALL(Alltoall, Ialltoall, in_place ? MPI_IN_PLACE : ours, pairs * units_a_pair, unit, all, pairs * units_a_pair, unit, comm);
  EACH(rank, size) check(pair_at(all, rank * pairs), pairs, rank, me);
}

/* x -> scale * x + shift, which is associative but not commutative. */
typedef struct {
  uint32_t scale, gap, shift, last_gap;
} Map;
static MPI_Op compose;
static Map map_of(int rank, int index) { return (Map){2 * (rank + index) + 3, GAP, rank * rank + index, GAP}; }
static Map then(Map first, Map second) { return (Map){first.scale * second.scale, GAP, first.shift * second.scale + second.shift, GAP}; }

static void compose_all(void *in, void *inout, int *count, MPI_Datatype *type) {
  EACH(index, *count) {
    Map *place = (Map *)inout + index, both = then(((Map *)in)[index], *place);
    place->scale = both.scale, place->shift = both.shift;
  }
}

/* Whether this rank has the result. */
static int reduce(int everywhere, void *mine, void *result, size_t bytes, int count, MPI_Datatype type, MPI_Op op) {
  int has_result = everywhere || me == root;
  if (in_place && has_result) memcpy(result, mine, bytes), mine = MPI_IN_PLACE;
  if (everywhere) CALL(Allreduce, Iallreduce, mine, result, count, type, op, comm);
  else CALL(Reduce, Ireduce, mine, result, count, type, op, root, comm);
  return has_result;
}

static double term(int rank, int index) { return (rank % 2 ? -1e3 : 1e3) / (rank / 2 + 3) + 1.0 / (rank + index + 3); }

static void reductions(int count) {
  static Map maps[MOST], composed[MOST];
  static double terms[MOST], sums[MOST];
  EACH(everywhere, 2) {
    EACH(index, count / 2) maps[index] = map_of(me, index), composed[index] = map_of(0, 0);
    if (reduce(everywhere, maps, composed, count / 2 * sizeof(Map), count / 2, spaced_pair, compose)) EACH(index, count / 2) {
      Map expected = map_of(0, index);
      EACH(rank, size - 1) expected = then(expected, map_of(rank + 1, index));
      CHECK(!memcmp(&composed[index], &expected, sizeof expected));
    }
    EACH(index, count) terms[index] = term(me, index);
    int has_result = reduce(everywhere, terms, sums, count * sizeof(double), count, MPI_DOUBLE, MPI_SUM);
    EACH(index, count) CHECK(terms[index] == term(me, index));
    if (has_result) EACH(index, count) {
      uint64_t bits;
      memcpy(&bits, &sums[index], sizeof bits), hash = (hash ^ bits ^ bits >> 32) * 1099511628211u;
      if (everywhere && index % size != me) continue;
      EACH(rank, size) sums[index] -= term(rank, index);
      CHECK(fabs(sums[index]) < 1e-11);
    }
  }
}

/* Shares shrink to nothing. MPICH aborts in place if they grow. */
static void reduce_scatter(int most) {
  int counts[MOST_RANKS], total = 0, first = 0;
  EACH(rank, size) counts[rank] = most * (size - 1 - rank) / size, total += counts[rank], first += rank < me ? counts[rank] : 0;
  EACH(index, total) (in_place ? all : ours)[index] = index + me;
  CALL(Reduce_scatter, Ireduce_scatter, in_place ? MPI_IN_PLACE : ours, all, counts, MPI_INT, MPI_SUM, comm);
  EACH(index, counts[me]) CHECK(all[index] == size * (first + index) + size * (size - 1) / 2);
}

/* Even and odd ranks face each other, and rank 0 is the root. */
static void between_groups(int pairs) {
  MPI_Comm half, both;
  int others, role = me % 2 ? 0 : me ? MPI_PROC_NULL : MPI_ROOT;
  MPI_Comm_split(comm, me % 2, me, &half);
  MPI_Intercomm_create(half, 0, comm, 1 - me % 2, 7, &both);
  MPI_Comm_remote_size(both, &others);
  clear(pairs), fill(all, pairs, me, 0);
  CALL(Bcast, Ibcast, all, pairs * units_a_pair, unit, role, both);
  check(all, pairs, me % 2 ? 0 : me, 0);
  EACH(index, pairs) ours[index] = index + me % 2;
  CALL(Reduce, Ireduce, ours, all, pairs, MPI_INT, MPI_MAX, role, both);
  if (me == 0) EACH(index, pairs) CHECK(all[index] == index + 1);
  CALL(Allreduce, Iallreduce, ours, all, pairs, MPI_INT, MPI_SUM, both);
  EACH(index, pairs) CHECK(all[index] == others * (index + 1 - me % 2));
  MPI_Comm_free(&both), MPI_Comm_free(&half);
}

static void every_call(void) {
  EACH(pass, size <= 8 ? 6 : 2) {
    form = (pass + size) % 3, in_place = pass % 2, root = (5 * pass + 3) % size;
    broadcast(0), broadcast(BROADCAST_PIECE / 2), broadcast(3 * BROADCAST_PIECE / 2), broadcast(40001);
    allgathers(0), allgathers(1), allgathers(131), alltoall(0), alltoall(3), alltoall(67);
    if (size > 24) continue;
    allgathers(5000), reductions(0), reductions(9), reductions(4099), reductions(size <= 3 ? 32768 * 13 + 1 : 65537);
    reduce_scatter(400000 / size);
    if (size > 1) between_groups(40001);
  }
}

int main(int argc, char **argv) {
  int world_rank, enough = 0;
  MPI_Datatype spaced;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_contiguous(2, spaced, &spaced_pair);
  MPI_Type_commit(&spaced_pair);
  MPI_Op_create(compose_all, 0, &compose);
  me = world_rank, spacing = 1 + (me % 3 == 1), units_a_pair = 3 - spacing, unit = spacing == 1 ? MPI_INT : spaced_pair;
  while (!enough) {
    hash = me;
    EACH(argument, argc - 1) {
      size = atoi(argv[argument + 1]), CHECK(size <= MOST_RANKS);
      MPI_Comm_split(MPI_COMM_WORLD, me < size ? 0 : MPI_UNDEFINED, me, &comm);
      if (comm != MPI_COMM_NULL) every_call(), MPI_Comm_free(&comm);
    }
    MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (me == 0) printf("%016llx\n", (unsigned long long)hash), fflush(stdout), enough = !access("enough", F_OK);
    MPI_Bcast(&enough, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Type_free(&spaced), MPI_Type_free(&spaced_pair);
  MPI_Finalize();
}
