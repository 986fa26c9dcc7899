/* Prints the lower bounds and extents of types on which MPICH and the standard agree, or disagree. */

#include <mpi.h>
#include <stdio.h>

static void print_bounds(MPI_Datatype type) {
  MPI_Aint lower, extent;
  MPI_Type_get_extent(type, &lower, &extent);
  printf("%ld+%ld ", (long)lower, (long)extent);
}

static void show(MPI_Datatype first, MPI_Datatype second) {
  MPI_Datatype both;
  MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 9}, (MPI_Datatype[]){first, second}, &both);
  print_bounds(both);
}

static void show_copies(MPI_Datatype of) {
  MPI_Datatype strided, listed;
  MPI_Type_create_hvector(2, 1, 9, of, &strided);
  MPI_Type_create_hindexed(2, (int[]){1, 1}, (MPI_Aint[]){1, 10}, of, &listed);
  print_bounds(strided), print_bounds(listed);
}

int main(int argc, char **argv) {
  MPI_Datatype packed, other, duplicate, single, empty;
  MPI_Init(&argc, &argv);
  MPI_Type_create_resized(MPI_DOUBLE, 0, 9, &packed), MPI_Type_create_resized(MPI_DOUBLE, 0, 9, &other);
  MPI_Type_dup(packed, &duplicate), MPI_Type_contiguous(1, packed, &single);
  show(MPI_DOUBLE, MPI_LONG), show(packed, packed), show(packed, duplicate), show(packed, single);
  show(MPI_DOUBLE, MPI_DOUBLE), show(packed, other), show(packed, MPI_CHAR), show(MPI_CHAR, packed);
  MPI_Type_contiguous(0, MPI_DOUBLE, &empty);
  printf("\n"), show_copies(packed), show_copies(empty), show_copies(MPI_DOUBLE);
  MPI_Finalize();
}
