// Reads and writes parts of a view's elementary type, which the standard forbids and Open MPI carries out.
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  MPI_File file;
  MPI_Offset own, shared;
  char parts[5][4] = {""}, all[13] = "";
  MPI_Init(&count, &words);
  MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write(file, "abcdefghijkl", 12, MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  int code = MPI_File_read(file, parts[0], 2, MPI_BYTE, MPI_STATUS_IGNORE);
  code |= MPI_File_read(file, parts[1], 3, MPI_BYTE, MPI_STATUS_IGNORE);
  code |= MPI_File_write(file, "X", 1, MPI_BYTE, MPI_STATUS_IGNORE);
  code |= MPI_File_write_at(file, 2, "YZ", 2, MPI_BYTE, MPI_STATUS_IGNORE);
  for (int part = 2; part < 5; part++) code |= MPI_File_read_shared(file, parts[part], 3, MPI_BYTE, MPI_STATUS_IGNORE);
  code |= MPI_File_read_at(file, 0, all, 12, MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_get_position(file, &own), MPI_File_get_position_shared(file, &shared);
  printf("%d %s %s %s %s %s %s %d %d\n", code, parts[0], parts[1], parts[2], parts[3], parts[4], all, (int)own, (int)shared);
  MPI_File_close(&file);
  MPI_Finalize();
}
