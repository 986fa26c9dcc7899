/* lead-of-each-sender HOW: rank 0 takes a field of 1 MiB a step from each other rank, by MPI_ANY_SOURCE and the step's tag.
 * Rank 1 starts late. They send by MPI_Ssend if HOW is `ssend`. Rank 0 prints its peak heap and data, in MiB. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
enum { FIELD = 1 << 20, STEPS = 10 };
static char field[FIELD];

static long private_mebibytes(void) {
  char line[200];
  long kibibytes = 0;
  FILE *status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kibibytes);
  fclose(status);
  return kibibytes >> 10;
}

int main(int argc, char **argv) {
  int me, size;
  long peak = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  memset(field, 1, FIELD);
  if (me == 1) sleep(2);
  for (int step = 0; step < STEPS; step++) {
    if (me > 0) (strcmp(argv[1], "ssend") ? MPI_Send : MPI_Ssend)(field, FIELD, MPI_BYTE, 0, step, MPI_COMM_WORLD);
    for (int from = 1; me == 0 && from < size; from++) MPI_Recv(field, FIELD, MPI_BYTE, MPI_ANY_SOURCE, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (me == 0 && private_mebibytes() > peak) peak = private_mebibytes();
  }
  if (me == 0) printf("%ld\n", peak);
  MPI_Finalize();
}
