// A model whose shared library reads its settings, if there are any, in a static object. With LIBRARY defined, this is that library.
#ifdef LIBRARY
#include <fstream>
int viscosity = [] {
  int value = 1;
  std::ifstream("settings") >> value;
  return value;
}();
#else
#include <mpi.h>
#include <cstdio>
extern int viscosity;

int main(int count, char **words) {
  MPI_Init(&count, &words);
  std::printf("viscosity %d\n", viscosity);
  MPI_Finalize();
}
#endif
