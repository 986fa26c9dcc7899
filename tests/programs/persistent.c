/* What MPI-4 added: a session in place of `MPI_Init`, persistent collectives, partitioned messages and the tool interface. */

#include <assert.h>

#include "rounds.h"

enum { PARTS = 8, PART = 500, REQUESTS = 5 };

static long own[MOST_RANKS], sum, spread, swapped[MOST_RANKS], sent[PARTS * PART], received[PARTS * PART];
static MPI_Request requests[REQUESTS];

static uint64_t one_round(int round) {
  for (int rank = 0; rank < ranks; rank++) own[rank] = 100 * me + rank + round;
  spread = me + round;
  /* Ranks need not start them in the same order. */
  for (int index = 0; index < REQUESTS; index++) MPI_Start(&requests[(index + me) % REQUESTS]);
  for (int turn = 0; turn < PARTS; turn++) {
    int part = (3 * turn + me) % PARTS;
    for (int index = 0; index < PART; index++) sent[part * PART + index] = me * index + part + round;
    MPI_Pready(part, requests[3]);
    linger();
  }
  for (int arrived = 0; !arrived; usleep(200)) MPI_Parrived(requests[4], 0, &arrived);
  uint64_t digest = mix_all(0, received, PART);
  for (int index = 0; index < REQUESTS; index++) MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
  return mix(mix(mix_all(mix_all(digest, received, PARTS * PART), swapped, ranks), sum), spread);
}

int main(void) {
  int level, variables, version, subversion;
  assert(MPI_T_init_thread(MPI_THREAD_SINGLE, &level) == MPI_SUCCESS && MPI_T_cvar_get_num(&variables) == MPI_SUCCESS);
  assert(MPI_Get_version(&version, &subversion) == MPI_SUCCESS && version == 4);
  MPI_Session session;
  MPI_Group all;
  MPI_Comm comm;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &all);
  MPI_Comm_create_from_group(all, "persistent", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comm);
  join(comm);
  MPI_Allreduce_init(own, &sum, 1, MPI_LONG, MPI_SUM, world, MPI_INFO_NULL, &requests[0]);
  MPI_Bcast_init(&spread, 1, MPI_LONG, ranks - 1, world, MPI_INFO_NULL, &requests[1]);
  MPI_Alltoall_init(own, 1, MPI_LONG, swapped, 1, MPI_LONG, world, MPI_INFO_NULL, &requests[2]);
  MPI_Psend_init(sent, PARTS, PART, MPI_LONG, neighbour(3), 0, world, MPI_INFO_NULL, &requests[3]);
  MPI_Precv_init(received, PARTS / 2, 2 * PART, MPI_LONG, neighbour(-3), 0, world, MPI_INFO_NULL, &requests[4]);
  run_rounds(one_round);
  for (int index = 0; index < REQUESTS; index++) MPI_Request_free(&requests[index]);
  MPI_Comm_free(&comm), MPI_Group_free(&all);
  MPI_Session_finalize(&session);
  MPI_T_finalize();
}
