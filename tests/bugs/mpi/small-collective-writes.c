/* Prints the milliseconds that the median of many small collective writes takes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
enum { WRITES = 41 };
static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
int main(int argc, char **argv) {
  int me, size;
  double took[WRITES];
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_open(MPI_COMM_WORLD, "words.dat", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (int i = 0; i < WRITES; i++) {
    double start = MPI_Wtime();
    MPI_File_write_at_all(file, 4 * (i * size + me), &i, 1, MPI_INT, MPI_STATUS_IGNORE);
    took[i] = MPI_Wtime() - start;
  }
  MPI_File_close(&file);
  qsort(took, WRITES, sizeof *took, ascending);
  if (me == 0) printf("%.3f\n", 1000 * took[WRITES / 2]);
  MPI_Finalize();
}
