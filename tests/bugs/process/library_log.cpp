// A model whose shared library begins its log in a static object. With LIBRARY defined, this is that library.
#ifdef LIBRARY
#include <fstream>
#if LIBRARY == 1
static std::ofstream history("history");
void note(int step) { history << "step " << step << std::endl; }
#else
static struct Log {
  Log() { std::ofstream("history", LIBRARY == 2 ? std::ios::trunc : std::ios::app) << "begun\n"; }
} history;
void note(int step) { std::ofstream("history", std::ios::app) << "step " << step << "\n"; }
#endif
#else
#include <mpi.h>
#include <unistd.h>
void note(int step);

int main(int count, char **words) {
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; step < 60; step++) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) note(step);
    usleep(50000);
  }
  MPI_Finalize();
}
#endif
