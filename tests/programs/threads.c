/* Threads that are started anew each round, and that send, receive, reduce and read the clock all at once. Their messages
 * share streams, so a replay repeats those only if the threads take their turns in the same order. */

#include <assert.h>
#include <pthread.h>

#include "rounds.h"

enum { THREADS = 3, STEPS = 6 };

static MPI_Comm comms[THREADS];
static long digests[THREADS];
static int this_round;

static void *work(void *argument) {
  long thread = (long)argument, value = 1000 * me + 10 * thread + this_round, got, total;
  for (int step = 0; step < STEPS; step++) {
    double now = MPI_Wtime(), then;
    MPI_Request request;
    MPI_Irecv(&then, 1, MPI_DOUBLE, MPI_ANY_SOURCE, THREADS + thread, world, &request);
    MPI_Send(&now, 1, MPI_DOUBLE, neighbour(-2), THREADS + thread, world);
    linger();
    MPI_Sendrecv(&value, 1, MPI_LONG, neighbour(2), thread, &got, 1, MPI_LONG, neighbour(-2), thread, world, MPI_STATUS_IGNORE);
    for (int done = 0; thread == 0 && !done; usleep(200)) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    value = (7 * value + got) % 1000003;
  }
  MPI_Allreduce(&value, &total, 1, MPI_LONG, MPI_SUM, comms[thread]);
  digests[thread] = mix(value, total);
  return NULL;
}

static uint64_t one_round(int round) {
  pthread_t threads[THREADS];
  this_round = round;
  for (long thread = 1; thread < THREADS; thread++) pthread_create(&threads[thread], NULL, work, (void *)thread);
  work(0);
  for (int thread = 1; thread < THREADS; thread++) pthread_join(threads[thread], NULL);
  return mix_all(0, digests, THREADS);
}

int main(int argc, char **argv) {
  int level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  assert(level == MPI_THREAD_MULTIPLE);
  join(MPI_COMM_WORLD);
  for (int thread = 0; thread < THREADS; thread++) MPI_Comm_dup(world, &comms[thread]);
  run_rounds(one_round);
  MPI_Finalize();
}
