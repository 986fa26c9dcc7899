// Threads compute rows of long doubles in any order, each with the same result in every run. The rows are then gathered.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { ROWS = 64, WIDTH = 32 };

static __attribute__((noinline)) double weight(int row) {
    volatile double table[4 * WIDTH], sum = 0;
    for (int at = 0; at < 4 * WIDTH; at++) table[at] = 1.0 / (3 + row + at);
    for (int at = 0; at < 4 * WIDTH; at++) sum += table[at];
    usleep(100);
    return sum;
}

static __attribute__((noinline)) void fill(long double *into, int row, int step) {
    long double values[WIDTH];
    for (int at = 0; at < WIDTH; at++) values[at] = 1.0L / (1 + step + row + at);
    __asm__ volatile("" : : "r"(values) : "memory");
    memcpy(into, values, sizeof values);
}

int main(int argc, char **argv) {
    static long double rows[ROWS][WIDTH], all[8][ROWS][WIDTH];
    static double weights[ROWS];
    long double sum = 0;
    int rank, size, level;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int step = 0; step < 300; step++) {
#pragma omp parallel for schedule(dynamic) num_threads(argc > 1 ? 1 : 3)
        for (int row = 0; row < ROWS; row++) fill(rows[row], row, step), weights[row] = weight(row);
        MPI_Allgather(rows, ROWS * WIDTH, MPI_LONG_DOUBLE, all, ROWS * WIDTH, MPI_LONG_DOUBLE, MPI_COMM_WORLD);
        for (int from = 0; from < size; from++) sum += all[from][step % ROWS][from] * weights[from];
        if (rank == 0 && step == 100) puts("ready"), fflush(stdout);
        while (step == 150 && access("go", F_OK)) usleep(20000);
    }
    if (rank == 0) printf("%.18Lg\n", sum);
    MPI_Finalize();
}
