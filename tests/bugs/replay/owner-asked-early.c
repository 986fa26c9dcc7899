/* Rank 0 appends to its file twice, and tells rank 1, which tells rank 2, which prints the file's size. A replay of rank 0
 * is slow between the two.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

static char bytes[12 << 20];

int main(int argc, char **argv) {
  int rank;
  struct stat status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    pid_t first_process = getpid();
    int file = open("data", O_WRONLY | O_CREAT | O_APPEND, 0600);
    /* A line of stderr would wait for the disks, and might come after the writes. */
    prctl(PR_SET_NAME, "opened");
    sleep(1);
    if (write(file, bytes, sizeof bytes) < 0) return 9;
    if (gettid() != first_process) sleep(4);
    if (write(file, bytes, 1) < 0) return 9;
    MPI_Send(bytes, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  } else if (rank == 1) {
    MPI_Recv(bytes, 1, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(bytes, 1, MPI_CHAR, 2, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(bytes, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    prctl(PR_SET_NAME, "told");
    if (stat("data", &status)) return 9;
    printf("%ld bytes are missing\n", (long)sizeof bytes + 1 - status.st_size);
  }
  /* A barrier would give rank 2 a message of rank 0, which would show how far that had come. */
  for (int to = 0; to < 2 && rank == 2; to++) MPI_Send(bytes, 1, MPI_CHAR, to, 1, MPI_COMM_WORLD);
  if (rank < 2) MPI_Recv(bytes, 1, MPI_CHAR, 2, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
