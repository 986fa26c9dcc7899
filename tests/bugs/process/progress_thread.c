/* A thread of rank 1 prints the time every four seconds, while the first thread times its waits for the slower rank 0.
 * The program ends once there is a file named `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int done;

static void *report(void *unused) {
    for (int count = 0; !done; count++, sleep(4)) {
        double now = MPI_Wtime();
        if (count < 2) printf("report %d at %f\n", count, now), fflush(stdout);
    }
    return unused;
}

int main(int argc, char **argv) {
    int rank, provided, step = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_t reporter;
    if (rank == 1) pthread_create(&reporter, NULL, report, NULL);
    for (int go_on = 1; go_on; step++) {
        if (rank == 0) usleep(20000), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
        double now = MPI_Wtime();
        MPI_Allreduce(MPI_IN_PLACE, &now, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0 && step == 230) puts("ready"), fflush(stdout);
    }
    done = 1;
    if (rank == 1) pthread_join(reporter, NULL);
    MPI_Finalize();
}
