/* Prints the sum of the ranks, and the first word of the library's name. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
  int rank, sum, length;
  char library[MPI_MAX_LIBRARY_VERSION_STRING];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  MPI_Get_library_version(library, &length);
  if (rank == 0) printf("%.8s %d\n", library, sum);
  MPI_Finalize();
}
