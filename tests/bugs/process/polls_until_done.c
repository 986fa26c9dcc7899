/* The main thread keeps MPI going until a helper is done, with as many polls as scheduling has it. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int done;
static void *help(void *unused) { return usleep(3000), done = 1, unused; }

int main(int argc, char **argv) {
    int rank, provided, arrived, theirs;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 600; step++) {
        pthread_t helper;
        done = 0, pthread_create(&helper, NULL, help, NULL);
        for (; !done; usleep(100)) MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
        pthread_join(helper, NULL);
        MPI_Sendrecv(&step, 1, MPI_INT, 1 - rank, 0, &theirs, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) printf("step %d %d\n", step, theirs), fflush(stdout);
    }
    MPI_Finalize();
}
