/* What docs/supported-mpi.md promises beyond the standard. With an argument, makes an unsupported call instead. */

#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define CHECK(condition) ((condition) ? 0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #condition), MPI_Abort(MPI_COMM_WORLD, 1)))

enum { MOST_RANKS = 256, LARGE = 9001 };

static int me, size;

static double term(int rank, int index) { return (rank % 2 ? -1e9 : 1e9) / (rank / 2 + 3) + 1.0 / (rank + index + 3); }

/* Aligned blocks of ranks, merged in pairs. */
static double bracketed(int first, int width, int index) {
  if (width == 1) return term(first, index);
  double left = bracketed(first, width / 2, index);
  return first + width / 2 < size ? left + bracketed(first + width / 2, width / 2, index) : left;
}

static void sums_have_one_order_whatever_the_call_root_or_count(void) {
  static double mine[LARGE], sums[LARGE];
  for (int index = 0; index < LARGE; index++) mine[index] = term(me, index);
  for (int count = 1; count <= LARGE; count += count < 100 ? 100 : (LARGE - 101) / 4) {
    MPI_Allreduce(mine, sums, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (int index = 0; index < count; index++) CHECK(sums[index] == bracketed(0, MOST_RANKS, index));
  }
  for (int root = 0; root < size; root++) {
    MPI_Reduce(mine, sums, 100, MPI_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD);
    for (int index = 0; me == root && index < 100; index++) CHECK(sums[index] == bracketed(0, MOST_RANKS, index));
  }
}

static void no_two_ranks_claim_a_machine(void) {
  MPI_Comm node;
  int sharing, length;
  static char names[MOST_RANKS][MPI_MAX_PROCESSOR_NAME];
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &sharing);
  CHECK(sharing == 1);
  MPI_Get_processor_name(names[me], &length);
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_CHAR, names, sizeof names[0], MPI_CHAR, MPI_COMM_WORLD);
  for (int rank = 0; rank < size; rank++) CHECK((rank == me) == !strcmp(names[rank], names[me]));
}

static void padding_is_not_sent(void) {
  struct {
    long double value;
    int index;
  } pair;
  unsigned char packed[2][32] = {{0}};
  for (int fill = 0; fill < 2; fill++) {
    int position = 0;
    memset(&pair, fill, sizeof pair);
    *(volatile long double *)&pair.value = 1.5, pair.index = 7;
    MPI_Pack(&pair, 1, MPI_LONG_DOUBLE_INT, packed[fill], 32, &position, MPI_COMM_WORLD);
  }
  CHECK(!memcmp(packed[0], packed[1], 32));
}

static void bad_arguments_get_their_classes(void) {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Datatype uncommitted;
  MPI_Request stale = 12345;
  int two[2] = {0}, flag;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Type_contiguous(2, MPI_INT, &uncommitted);
  CHECK(MPI_Send(NULL, 1, MPI_INT, me, 0, world) == MPI_ERR_BUFFER);
  CHECK(MPI_Send(two, -1, MPI_INT, me, 0, world) == MPI_ERR_COUNT);
  CHECK(MPI_Send(two, 1, uncommitted, me, 0, world) == MPI_ERR_TYPE);
  CHECK(MPI_Send(two, 1, MPI_INT, size, 0, world) == MPI_ERR_RANK);
  CHECK(MPI_Send(two, 1, MPI_INT, me, MPI_ANY_TAG, world) == MPI_ERR_TAG);
  CHECK(MPI_Send(two, 1, MPI_INT, me, 0, MPI_INT) == MPI_ERR_COMM);
  CHECK(MPI_Bcast(two, 1, MPI_INT, -7, world) == MPI_ERR_ROOT);
  CHECK(MPI_Allreduce(MPI_IN_PLACE, two, 1, MPI_FLOAT, MPI_BAND, world) == MPI_ERR_OP);
  CHECK(MPI_Test(&stale, &flag, MPI_STATUS_IGNORE) == MPI_ERR_REQUEST);
  CHECK(MPI_Cartdim_get(world, &flag) == MPI_ERR_TOPOLOGY);
  CHECK(MPI_Comm_rank(world, NULL) == MPI_ERR_ARG);
  CHECK(MPI_Close_port("none") == MPI_ERR_UNSUPPORTED_OPERATION);

  /* The rest of a message that is too long is dropped, and the next one is whole. */
  int sent[2] = {me, -1}, right = (me + 1) % size, left = (me + size - 1) % size;
  CHECK(MPI_Sendrecv(sent, 2, MPI_INT, right, 0, two, 1, MPI_INT, left, 0, world, MPI_STATUS_IGNORE) == MPI_ERR_TRUNCATE);
  CHECK(two[0] == left && two[1] == 0);
  CHECK(MPI_Sendrecv(sent, 2, MPI_INT, right, 0, two, 2, MPI_INT, left, 0, world, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(two[1] == -1);
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc > 1) {
    MPI_Comm children;
    MPI_Comm_spawn(argv[1], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
  }
  CHECK(size <= MOST_RANKS);
  sums_have_one_order_whatever_the_call_root_or_count();
  no_two_ranks_claim_a_machine();
  padding_is_not_sent();
  bad_arguments_get_their_classes();
  if (me == 0) puts("kept");
  MPI_Finalize();
}
