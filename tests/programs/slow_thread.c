/* One thread sleeps for long before its send, while the other makes calls all the time and then joins it. In a replay the
 * other's calls do not wait for their messages, so it is the one that then waits for long. */

#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { TENTHS = 130 };

static void *dawdle(void *unused) {
  usleep(100000 * TENTHS);
  MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  return NULL;
}

int main(int argc, char **argv) {
  int me, level;
  pthread_t other;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  if (me == 0) {
    pthread_create(&other, NULL, dawdle, NULL);
    for (int tenth = 0; tenth <= TENTHS; tenth++) MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    pthread_join(other, NULL);
    MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    while (access("enough", F_OK) != 0) usleep(100000);
  }
  if (me == 2) {
    for (int tenth = 0; tenth < TENTHS; tenth++) usleep(100000), MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("sent"), fflush(stdout);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
