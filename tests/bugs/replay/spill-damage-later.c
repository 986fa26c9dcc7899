/* Rank 0 sends small messages, which wait in its log. Rank 1 sums them, and pauses at its start and at message PAUSE, each
 * time until a file appears. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { MESSAGES = 100000, WORDS = 64, PAUSE = 10000 };

static void await(const char *file) {
  fprintf(stderr, "awaits %s\n", file);
  while (access(file, F_OK)) usleep(20000);
}

int main(int argc, char **argv) {
  int rank;
  uint64_t words[WORDS], wrong = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_Buffer_attach(malloc(128 << 20), 128 << 20);
  if (rank == 1) await("start");
  for (uint64_t message = 0; message < MESSAGES; message++) {
    for (int at = 0; at < WORDS; at++) words[at] = 0x4141414100000000 + message;
    if (rank == 0) MPI_Bsend(words, WORDS, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD);
    if (rank == 1 && message == PAUSE) await("go-on");
    if (rank == 1) MPI_Recv(words, WORDS, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < WORDS; at++) wrong += words[at] != 0x4141414100000000 + message;
  }
  rank == 0 ? fputs("sent\n", stderr) : printf("%d words are wrong\n", (int)wrong);
  MPI_Finalize();
}
