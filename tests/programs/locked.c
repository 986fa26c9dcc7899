/* Two threads hold one lock across their sends. Once the file that the argument names exists, they take it in the other
 * order, as timing might have it in a replay. They block on a semaphore, or with a second argument `spin` or `poll` on a
 * timer: the order of neither is recorded. It never ends by itself. */

#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "unrecorded.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static sem_t semaphore;
static int me, first;
static const char *how;

static void *work(void *thread) {
  if ((long)thread != first) usleep(300000);
  if (*how == 0) sem_wait(&semaphore);
  while (*how != 0 && pthread_mutex_trylock(&lock) != 0)
    if (strcmp(how, "poll") == 0) usleep(1000);
  MPI_Send(NULL, 0, MPI_INT, 2, (long)thread, MPI_COMM_WORLD);
  *how == 0 ? sem_post(&semaphore) : pthread_mutex_unlock(&lock);
  return NULL;
}

int main(int argc, char **argv) {
  int level;
  pthread_t other;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  if (me == 0) {
    first = exists(argv[1]), how = argc > 2 ? argv[2] : "";
    sem_init(&semaphore, 0, 1);
    pthread_create(&other, NULL, work, (void *)1);
    work(0);
    pthread_join(other, NULL);
  }
  if (me == 2) {
    for (int tag = 0; tag < 2; tag++) MPI_Recv(NULL, 0, MPI_INT, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("sent"), fflush(stdout);
  }
  while (me == 2) sleep(1);
  MPI_Finalize();
}
