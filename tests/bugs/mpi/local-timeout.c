// Each step gives a piece of work of 50 ms a limit of 3 s by the monotonic clock. No MPI call lies within the limit.
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

int main(int argc, char **argv) {
    int rank, late = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 130; step++) {
        double began = now();
        if (rank == 1 && step == 100) puts("ready"), fflush(stdout);
        usleep(step == 100 ? 1000000 : 50000);
        double took = now() - began;
        if (took > 3) printf("step %d took %.1f s\n", step, took), late++;
        MPI_Barrier(MPI_COMM_WORLD);
    }
    puts(late ? "wrong" : "right");
    MPI_Finalize();
}
