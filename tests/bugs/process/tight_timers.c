/* Two threads each time a fixed number of very short pieces of work, and the sum is sent. It ends once there is a file named `enough`. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, go_on = 1; go_on; step++) {
        double spent = 0, total;
#pragma omp parallel for num_threads(2) reduction(+ : spent)
        for (int thread = 0; thread < 2; thread++) {
            usleep(thread * 2000);
            for (int piece = 0; piece < (thread ? 50 : 20000); piece++) {
                spent -= MPI_Wtime(), spent += 2 * MPI_Wtime();
                if (thread && piece % 10 == 0) usleep(3000);
            }
        }
        MPI_Allreduce(&spent, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d %a\n", step, total), fflush(stdout);
        if (step % 20 == 19) go_on = rank == 0 && access("enough", F_OK) != 0, MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
