/* Rank 1 has had a thread, sends to itself, and counts its polls for a message that rank 0 sends once there is a file named `go`.
 * It ends once there is one named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *help(void *unused) { return unused; }

int main(int argc, char **argv) {
    int rank, provided, arrived = 0, polls = 0;
    pthread_t helper;
    MPI_Request own;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        while (access("go", F_OK)) usleep(10000);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        while (access("enough", F_OK)) usleep(10000);
    } else {
        pthread_create(&helper, NULL, help, NULL), pthread_join(helper, NULL);
        MPI_Isend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &own);
        for (; !arrived; usleep(1000)) {
            MPI_Iprobe(0, 0, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
            if (++polls == 3 || arrived) printf("%d polls\n", polls), fflush(stdout);
        }
        for (int peer = 0; peer < 2; peer++) MPI_Recv(NULL, 0, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&own, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
