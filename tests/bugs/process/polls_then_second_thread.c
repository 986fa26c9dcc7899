/* Under `MPI_THREAD_MULTIPLE` only the first thread calls MPI at first, and polls until a helper is done. From step argv[1] on, it
 * and a second thread draw numbers from one queue of messages that are already here, and who got which is sent back.
 * If argv[2] is "early", a second thread calls MPI before all that. It ends once there is a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

enum { EACH = 8 };
static atomic_int done;
static int other;

/* A replay does not repeat that clock. */
static void work(void) { usleep(unrecorded_time() / 64 % 1000); }
static void *help(void *unused) { return work(), done = 1, unused; }

static void *meet(void *unused) { return MPI_Barrier(MPI_COMM_WORLD), unused; }

static void *draw(void *drawn) {
    for (int count = 0, number; count < EACH; count++) {
        work(), MPI_Recv(&number, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        *(int *)drawn |= 1 << number;
    }
    return NULL;
}

int main(int argc, char **argv) {
    int rank, provided, wrong = 0, arrived;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    other = 1 - rank;
    for (int step = 0, go_on = 1; go_on; step++) {
        int drawn[2] = {0, 0}, theirs[2];
        pthread_t thread;
        if (step == 0 && !strcmp(argv[2], "early")) pthread_create(&thread, NULL, meet, NULL), pthread_join(thread, NULL);
        for (int number = 0; number < 2 * EACH; number++) MPI_Send(&number, 1, MPI_INT, other, 0, MPI_COMM_WORLD);
        done = 0, pthread_create(&thread, NULL, help, NULL);
        while (usleep(100), !done) MPI_Iprobe(other, 9, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
        pthread_join(thread, NULL);
        MPI_Sendrecv(NULL, 0, MPI_INT, other, 1, NULL, 0, MPI_INT, other, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (; step >= atoi(argv[1]) && go_on; step++) {
            pthread_create(&thread, NULL, draw, &drawn[1]), draw(&drawn[0]), pthread_join(thread, NULL);
            MPI_Sendrecv(drawn, 2, MPI_INT, other, 2, theirs, 2, MPI_INT, other, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            wrong += (theirs[0] ^ theirs[1]) != (1 << 2 * EACH) - 1, drawn[0] = drawn[1] = 0;
            if (rank == 0 && step % 10 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
            for (int number = 0; number < 2 * EACH; number++) MPI_Send(&number, 1, MPI_INT, other, 0, MPI_COMM_WORLD);
            MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
        }
        draw(&drawn[0]), draw(&drawn[1]);
    }
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
