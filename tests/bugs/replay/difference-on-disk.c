/* Rank 0 sends 64 messages of 1 MiB to rank 1. With the argument "fickle", one of them has an unrecorded time in it. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static unsigned long long words[1 << 17];

int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int message = 0; message < 64; message++) {
    for (int at = 0; at < 1 << 17; at++) words[at] = 7919ull * message + at;
    if (message == 20 && strcmp(argv[1], "fickle") == 0) words[1000] = unrecorded_time();
    if (rank == 0) MPI_Send(words, sizeof words, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    else MPI_Recv(words, sizeof words, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 1) fprintf(stderr, "received\n");
  if (rank == 1) sleep(3);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
