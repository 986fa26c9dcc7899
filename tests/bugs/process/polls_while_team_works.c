/* The master thread tests the exchange until the team has done its work, and then waits for what is left. So scheduling decides how
 * often it polls, and whether the polls end the exchange. argv[1] says whether it `sends` first, and argv[2] names the thread level.
 * It ends once there is a file named `enough`. */
#include <mpi.h>
#include <omp.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static void work(void) { usleep(unrecorded_time() / 64 % 1500); }

int main(int argc, char **argv) {
    int rank, provided, wrong = 0;
    MPI_Init_thread(&argc, &argv, strcmp(argv[2], "multiple") ? MPI_THREAD_FUNNELED : MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, go_on = 1; go_on; step++) {
        int theirs[3], is_over;
        atomic_int done = 0;
        MPI_Request requests[2];
        MPI_Irecv(&theirs[0], 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
        MPI_Irecv(&theirs[1], 1, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &requests[1]);
        for (int tag = 0; tag < 2; tag++) work(), MPI_Send(&step, 1, MPI_INT, 1 - rank, tag, MPI_COMM_WORLD);
#pragma omp parallel num_threads(2)
        if (omp_get_thread_num() == 0) {
            for (; !done; usleep(100)) MPI_Testall(2, requests, &is_over, MPI_STATUSES_IGNORE), MPI_Wtime();
        } else {
            work(), done = 1;
        }
        if (!strcmp(argv[1], "sends")) MPI_Send(&step, 1, MPI_INT, 1 - rank, 2, MPI_COMM_WORLD);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        if (strcmp(argv[1], "sends")) MPI_Send(&step, 1, MPI_INT, 1 - rank, 2, MPI_COMM_WORLD);
        MPI_Recv(&theirs[2], 1, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        wrong += theirs[0] != step || theirs[1] != step || theirs[2] != step;
        double now = MPI_Wtime();
        MPI_Allreduce(MPI_IN_PLACE, &now, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0 && step % 20 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
