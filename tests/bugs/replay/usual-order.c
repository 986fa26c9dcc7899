/* usual-order ENDING: ranks exchange with four neighbours, and end each exchange in the way that is named.
 * All that a rank sees of the order of arrival goes into its later messages. At the end each compares what it has received
 * with what its neighbours, who may have been replayed, think that they have sent. It ends when the file "enough" exists.
 */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { SIDES = 4, STEPS_A_LINE = 200 };
static const int strides[SIDES] = {1, -1, 2, -2};
static const char *ending;
static uint64_t state;

static uint64_t mix(uint64_t sum, uint64_t value) {
  sum = (sum ^ value) * 0xbf58476d1ce4e5b9 + 1;
  return sum ^ sum >> 29;
}

static int is(const char *name) { return strcmp(ending, name) == 0; }

static void finish(MPI_Request *requests) {
  MPI_Status statuses[SIDES];
  int places[SIDES], count = 0;
  for (int left = SIDES; left > 0; left -= count) {
    places[0] = SIDES - left, count = 1;
    if (is("waitany")) MPI_Waitany(SIDES, requests, places, statuses);
    else if (is("waitsome")) MPI_Waitsome(SIDES, requests, &count, places, statuses);
    else if (is("test")) MPI_Test(requests + places[0], &count, statuses);
    else if (is("testany")) MPI_Testany(SIDES, requests, places, &count, statuses);
    else MPI_Wait(requests + places[0], statuses);
    state = mix(state, count);
    for (int at = 0; at < count; at++) state = mix(state, statuses[at].MPI_SOURCE);
  }
}

int main(int argc, char **argv) {
  int rank, size, peers[SIDES], enough = 0;
  uint64_t in[SIDES][2], out[SIDES][2], sent[SIDES] = {0}, received[SIDES] = {0}, claimed;
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Request requests[2 * SIDES];
  MPI_Status statuses[SIDES];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  ending = argv[1];
  for (int side = 0; side < SIDES; side++) peers[side] = (rank + size + strides[side]) % size;
  for (int step = 1; !enough; step++) {
    if (mix(mix(step, 0), rank) % 8 == 0) usleep(300);
    for (int side = 0; side < SIDES; side++)
      MPI_Irecv(in[side], 2, MPI_UINT64_T, is("wildcard") ? MPI_ANY_SOURCE : peers[side], step % 2, world, requests + side);
    for (int side = 0; side < SIDES; side++) {
      out[side][0] = side ^ 1, out[side][1] = state, sent[side] = mix(sent[side], state);
      (is("synchronous") ? MPI_Issend : MPI_Isend)(out[side], 2, MPI_UINT64_T, peers[side], step % 2, world, requests + SIDES + side);
    }
    finish(requests);
    MPI_Waitall(SIDES, requests + SIDES, statuses);
    for (int at = 0; at < SIDES; at++) received[in[at][0]] = mix(received[in[at][0]], in[at][1]), state = mix(state, in[at][1]);
    if (step % STEPS_A_LINE) continue;
    if (rank == 0) printf("%d\n", step / STEPS_A_LINE), fflush(stdout), enough = access("enough", F_OK) == 0;
    MPI_Bcast(&enough, 1, MPI_INT, 0, world);
  }
  for (int side = 0; side < SIDES; side++) {
    MPI_Sendrecv(sent + side, 1, MPI_UINT64_T, peers[side], 2, &claimed, 1, MPI_UINT64_T, peers[side ^ 1], 2, world, statuses);
    if (claimed == received[side ^ 1]) continue;
    fprintf(stderr, "error: rank %d has not received what rank %d has sent\n", rank, peers[side ^ 1]);
    MPI_Abort(world, 3);
  }
  MPI_Finalize();
}
