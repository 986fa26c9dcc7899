/* Ranks time a halo and a sum, and all that they read of three clocks goes into their later messages and lines.
 * At the end each compares what it has received with what its neighbour, who may have been replayed, thinks that it has sent.
 * It ends when the file "enough" exists.
 */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { STEPS_A_LINE = 200, STEPS_A_LOOK = 2000 };
static uint64_t state;
static int64_t last[3];

static uint64_t mix(uint64_t sum, uint64_t value) {
  sum = (sum ^ value) * 0xbf58476d1ce4e5b9 + 1;
  return sum ^ sum >> 29;
}

static void require(int holds, const char *problem) {
  if (holds) return;
  fprintf(stderr, "error: %s\n", problem);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

static int64_t nanoseconds(int (*ask)(clockid_t, struct timespec *), clockid_t clock) {
  struct timespec time;
  ask(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void read_clocks(void) {
  int64_t now[3] = {0, nanoseconds(clock_gettime, CLOCK_MONOTONIC), nanoseconds(clock_gettime, CLOCK_PROCESS_CPUTIME_ID)};
  double seconds = MPI_Wtime();
  memcpy(now, &seconds, sizeof seconds);
  for (int at = 0; at < 3; at++) {
    require(now[at] >= last[at], "a clock has gone back");
    state = mix(state, last[at] = now[at]);
  }
  state = mix(state, nanoseconds(clock_getres, CLOCK_MONOTONIC));
}

int main(int argc, char **argv) {
  int rank, size, enough = 0;
  uint64_t in, sent = 0, received = 0, sum;
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  int up = (rank + 1) % size, down = (rank + size - 1) % size;
  for (int step = 1; !enough; step++) {
    read_clocks();
    sent = mix(sent, state);
    MPI_Sendrecv(&state, 1, MPI_UINT64_T, up, 0, &in, 1, MPI_UINT64_T, down, 0, world, MPI_STATUS_IGNORE);
    received = mix(received, in);
    read_clocks();
    MPI_Allreduce(&state, &sum, 1, MPI_UINT64_T, MPI_SUM, world);
    state = mix(state, sum);
    if (step % STEPS_A_LINE == 0 && rank == 0) {
      printf("%d %g %g %llx\n", step / STEPS_A_LINE, MPI_Wtick(), nanoseconds(clock_getres, CLOCK_MONOTONIC) / 1e9,
             (unsigned long long)state);
      fflush(stdout);
    }
    if (step % STEPS_A_LOOK) continue;
    enough = rank == 0 && access("enough", F_OK) == 0;
    MPI_Bcast(&enough, 1, MPI_INT, 0, world);
  }
  MPI_Sendrecv(&sent, 1, MPI_UINT64_T, up, 1, &in, 1, MPI_UINT64_T, down, 1, world, MPI_STATUS_IGNORE);
  require(in == received, "a rank has not received what its neighbour has sent");
  MPI_Finalize();
}
