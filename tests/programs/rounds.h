/* Runs a program's rounds until there is a file named `enough`, and prints a digest of what all ranks saw in each. The
 * rounds repeat every CYCLE, so a run of any length can be compared with a short one under another MPI. */

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

enum { CYCLE = 2, MOST_RANKS = 64 };

static int me, ranks;
static MPI_Comm world;

static int neighbour(int distance) { return (me + ranks + distance % ranks) % ranks; }

static uint64_t mix(uint64_t digest, long value) { return (digest ^ value) * 0x100000001b3; }

static uint64_t mix_all(uint64_t digest, const long *values, int count) {
  for (int index = 0; index < count; index++) digest = mix(digest, values[index]);
  return digest;
}

/* Most of the time passes here, so this is where faults strike. The ranks drift apart, differently each time. */
static void linger(void) {
  static _Thread_local unsigned calls;
  usleep(1000 * ((7 * me + 3 * calls++) % 11));
}

static void join(MPI_Comm comm) {
  world = comm;
  MPI_Comm_rank(world, &me);
  MPI_Comm_size(world, &ranks);
}

static void run_rounds(uint64_t (*one_round)(int)) {
  for (int go_on = 1; go_on; MPI_Bcast(&go_on, 1, MPI_INT, 0, world)) {
    for (int round = 0; round < CYCLE; round++) {
      uint64_t own = one_round(round), all[MOST_RANKS];
      MPI_Gather(&own, 1, MPI_UINT64_T, all, 1, MPI_UINT64_T, 0, world);
      if (me == 0) printf("%d: %016lx\n", round, mix_all(0, (long *)all, ranks)), fflush(stdout);
    }
    if (me == 0) go_on = access("enough", F_OK) != 0;
  }
}
