// Prints a line, and writes another to the path that it is given.
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  puts("printed");
  fflush(stdout);
  MPI_Init(&count, &words);
  FILE *file = fopen(words[1], "w");
  if (!file) return 2;
  fputs("a line of the model\n", file);
  fclose(file);
  MPI_Finalize();
}
