/* Only one message can match each of rank 0's wildcards, since rank 2 sends only after rank 0 has taken rank 1's.
 * Rank 2's message is synchronous or, with the argument "large", 3 MiB. A replay must not take it while rank 1 is late.
 * The second argument is how late that is, in milliseconds. Rank 0 checks every match, and ends when the file "enough" exists.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { RING, WILD, NAMED, GO, LARGE = 3 << 20 };
static char bytes[LARGE];

static void expect(const MPI_Status *status, int source, int round) {
  if (status->MPI_SOURCE == source && bytes[0] == (char)round) return;
  fprintf(stderr, "error: in round %d a message of rank %d came for one of rank %d\n", round, status->MPI_SOURCE, source);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int argc, char **argv) {
  int rank, size, large = strcmp(argv[1], "large") == 0, late = 1000 * atoi(argv[2]);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Request request;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  for (int round = 1, enough = 0; !enough; round++) {
    /* Enough traffic between neighbours for them to be connected directly, where they have cores. */
    for (int step = 0; step < 40; step++)
      MPI_Sendrecv(NULL, 0, MPI_CHAR, (rank + 1) % size, RING, NULL, 0, MPI_CHAR, (rank + size - 1) % size, RING, world, &status);
    bytes[0] = rank == 0 ? 0 : round;
    if (rank == 0) {
      MPI_Irecv(bytes, LARGE, MPI_CHAR, MPI_ANY_SOURCE, WILD, world, &request);
      MPI_Recv(NULL, 0, MPI_CHAR, 1, NAMED, world, &status);
      MPI_Wait(&request, &status);
      expect(&status, 1, round);
      MPI_Send(NULL, 0, MPI_CHAR, 2, GO, world);
      usleep(3 * late);
      MPI_Recv(bytes, LARGE, MPI_CHAR, MPI_ANY_SOURCE, WILD, world, &status);
      expect(&status, 2, round);
      enough = access("enough", F_OK) == 0;
    } else if (rank == 1) {
      usleep(late);
      MPI_Send(bytes, 1, MPI_CHAR, 0, WILD, world);
      MPI_Send(NULL, 0, MPI_CHAR, 0, NAMED, world);
    } else if (rank == 2) {
      MPI_Recv(NULL, 0, MPI_CHAR, 0, GO, world, &status);
      printf("%d\n", round), fflush(stdout);
      (large ? MPI_Send : MPI_Ssend)(bytes, large ? LARGE : 1, MPI_CHAR, 0, WILD, world);
    }
    MPI_Bcast(&enough, 1, MPI_INT, 0, world);
  }
  MPI_Finalize();
}
