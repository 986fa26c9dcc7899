// As sum.c, through MPICH's C++ classes, whose user operations are called by a proxy.
#include <mpi.h>

#include <iostream>
#include <string>

static void add(const void *in, void *inout, int count, const MPI::Datatype &) {
  for (int index = 0; index < count; index++) static_cast<int *>(inout)[index] += static_cast<const int *>(in)[index];
}

int main(int argc, char **argv) {
  MPI::Init(argc, argv);
  int rank = MPI::COMM_WORLD.Get_rank(), sum, length;
  MPI::Op op;
  op.Init(add, true);
  MPI::COMM_WORLD.Reduce(&rank, &sum, 1, MPI::INT, op, 0);
  char library[MPI_MAX_LIBRARY_VERSION_STRING];
  MPI_Get_library_version(library, &length);
  if (rank == 0) std::cout << std::string(library, 8) << ' ' << sum << '\n';
  MPI::Finalize();
}
