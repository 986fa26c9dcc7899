// Each rank checks at each step that its monotonic clock has counted as much as MPI_Wtime. Its second thread is idle, or with an argument reads that clock.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void *beside(void *reads) {
    for (;;) reads ? now(), usleep(1000) : pause();
}

int main(int argc, char **argv) {
    int rank, level, behind = 0;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_create(&thread, NULL, beside, argv[1]);
    double first = now(), began = MPI_Wtime();
    for (int step = 0; step < 120; step++) {
        usleep(50000);
        if (rank == 0 && step == 100) {
            usleep(500000);
            puts("ready"), fflush(stdout);
            while (access("go", F_OK)) usleep(20000);
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (argc > 1) usleep(3000);
        double passed = MPI_Wtime() - began, counted = now() - first;
        if (counted < passed - 2) printf("rank %d, step %d: %.1f of %.1f s\n", rank, step, counted, passed), behind = 1;
    }
    puts(behind ? "wrong" : "right");
    MPI_Finalize();
}
