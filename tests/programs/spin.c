/* Ranks spin on two clocks, and tell their neighbour how many turns that took and what they last read. Each rank keeps
 * a hash of what it told and of what it heard, so a restored rank that spun differently is found out. */

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  uint64_t told = 0, heard = 0;
  for (int round = 1; round <= atoi(argv[1]); round++) {
    uint64_t mine[2] = {0}, theirs[2];
    struct timespec now = {0};
    for (double start = MPI_Wtime(); MPI_Wtime() < start + 0.1; mine[0] += 1 + now.tv_nsec) clock_gettime(CLOCK_MONOTONIC, &now);
    mine[1] = told = told * 31 + mine[0];
    MPI_Sendrecv(mine, 2, MPI_UINT64_T, (rank + 1) % size, 0, theirs, 2, MPI_UINT64_T, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    heard = heard * 31 + theirs[0];
    int disputes = heard != theirs[1];
    MPI_Allreduce(MPI_IN_PLACE, &disputes, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d disputes\n", disputes), fflush(stdout);
  }
  MPI_Finalize();
}
