/* In some steps the first thread waits until another has run the `single`. The time that is read
 * there is sent and printed, whichever thread reads it. It ends once there is a file named `enough`. */
#include <mpi.h>
#include <omp.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, go_on = 1; go_on; step++) {
        atomic_int runs = 0;
        double when, sum;
#pragma omp parallel num_threads(3)
        {
#pragma omp master
            for (usleep(step % 3 * 1000); step % 10 == 5 && !runs;) usleep(100);
#pragma omp single nowait
            when = omp_get_wtime(), runs++;
        }
        if (runs != 1) MPI_Abort(MPI_COMM_WORLD, 3);
        usleep(2000);
        MPI_Allreduce(&when, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d %a\n", step, sum), fflush(stdout);
        if (step % 100 == 99) go_on = rank == 0 && access("enough", F_OK) != 0, MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
