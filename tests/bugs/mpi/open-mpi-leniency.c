// Calls that the standard forbids and Open MPI carries out. With an argument, their correct forms.
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  int rank, sum = 1, all[2], is_strict = count > 1;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  unsigned char own = rank ? 200 : 100, any, total;
  all[rank] = rank + 5;
  MPI_Allreduce(is_strict ? MPI_IN_PLACE : &sum, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allgather(is_strict ? MPI_IN_PLACE : all + rank, 1, MPI_INT, all, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Allreduce(&own, &any, 1, is_strict ? MPI_UNSIGNED_CHAR : MPI_BYTE, MPI_MAX, MPI_COMM_WORLD);
  MPI_Allreduce(&own, &total, 1, is_strict ? MPI_UNSIGNED_CHAR : MPI_BYTE, MPI_SUM, MPI_COMM_WORLD);
  int upto[2] = {3, rank + 4}, below[2] = {3, rank + 4}, each[2] = {rank + 7, rank + 7};
  MPI_Scan(is_strict ? MPI_IN_PLACE : upto, upto, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Exscan(is_strict ? MPI_IN_PLACE : below, below, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allgatherv(is_strict ? MPI_IN_PLACE : each + rank, 1, MPI_INT, each, (int[]){1, 1}, (int[]){0, 1}, MPI_INT, MPI_COMM_WORLD);
  int are_right = upto[1] == (rank ? 9 : 4) && (!rank || below[1] == 4) && each[0] == 7 && each[1] == 8;
  puts(are_right && sum == 2 && all[0] == 5 && all[1] == 6 && any == 200 && total == 44 ? "right" : "wrong");
  MPI_Finalize();
}
