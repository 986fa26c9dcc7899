// Expands a path from its input with wordexp, and prints on.
#include <mpi.h>
#include <stdio.h>
#include <wordexp.h>

int main(int count, char **words) {
  wordexp_t path;
  MPI_Init(&count, &words);
  if (!freopen("log", "w", stdout)) return 2;
  puts("begun");
  fflush(stdout);
  if (wordexp(words[1], &path, 0)) return 2;
  printf("results go to %s\n", path.we_wordv[0]);
  MPI_Finalize();
}
