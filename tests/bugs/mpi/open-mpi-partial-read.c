// Reads half of a view's elementary type, which the standard forbids and Open MPI carries out.
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  MPI_File file;
  char half[3] = "";
  MPI_Init(&count, &words);
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write(file, "abcd", 4, MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  int code = MPI_File_read(file, half, 2, MPI_BYTE, MPI_STATUS_IGNORE);
  printf("%d %s\n", code, half);
  MPI_File_close(&file);
  MPI_Finalize();
}
