/* Rank 0, which has direct connections, matches a wildcard with rank 1's message in the course of a named receive. Rank 2's
 * synchronous send comes later. Then all sleep, and the only trace of that match is, by the argument:
 * "record": the last determinant of rank 3, whose wildcard has matched what rank 0 sends only after such a match;
 * "output": a line that rank 0 has printed.
 * It ends no sooner than the file "enough" exists.
 */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { RING, WILD, NAMED, RELAY };

int main(int argc, char **argv) {
  int rank, size, first = 0, prints = strcmp(argv[1], "output") == 0;
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Request request;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  for (int step = 0; step < 100; step++, usleep(5000))
    MPI_Sendrecv(NULL, 0, MPI_CHAR, (rank + 1) % size, RING, NULL, 0, MPI_CHAR, (rank + size - 1) % size, RING, world, &status);
  if (rank == 0) {
    MPI_Irecv(&first, 1, MPI_INT, MPI_ANY_SOURCE, WILD, world, &request);
    MPI_Recv(NULL, 0, MPI_CHAR, 1, NAMED, world, &status);
    MPI_Wait(&request, &status);
    if (prints) printf("%d came first\n", first), fflush(stdout);
    else if (first == 1) MPI_Send(NULL, 0, MPI_CHAR, 3, RELAY, world);
    sleep(4);
    MPI_Recv(&size, 1, MPI_INT, MPI_ANY_SOURCE, WILD, world, &status);
    MPI_Send(&first, 1, MPI_INT, 2, NAMED, world);
    MPI_Recv(NULL, 0, MPI_CHAR, 3, NAMED, world, &status);
  } else if (rank == 1) {
    sleep(3);
    MPI_Send(&rank, 1, MPI_INT, 0, WILD, world);
    MPI_Send(NULL, 0, MPI_CHAR, 0, NAMED, world);
    sleep(4);
  } else if (rank == 2) {
    sleep(4);
    MPI_Issend(&rank, 1, MPI_INT, 0, WILD, world, &request);
    fprintf(stderr, "asleep\n");
    MPI_Wait(&request, &status);
    MPI_Recv(&first, 1, MPI_INT, 0, NAMED, world, &status);
    if (!prints && first == 2) MPI_Send(NULL, 0, MPI_CHAR, 3, RELAY, world);
    while (access("enough", F_OK) != 0) usleep(100000);
  } else {
    if (!prints) MPI_Recv(NULL, 0, MPI_CHAR, MPI_ANY_SOURCE, RELAY, world, &status);
    sleep(4);
    MPI_Send(NULL, 0, MPI_CHAR, 0, NAMED, world);
  }
  MPI_Finalize();
}
