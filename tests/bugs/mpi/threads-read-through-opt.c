// At each step, the threads of a parallel loop read a constant input, whose path is the argument.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int level, sum = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    while (access("linked", F_OK)) usleep(20000);
    for (int step = 0; step < 30; step++) {
#pragma omp parallel for schedule(dynamic) num_threads(3) reduction(+ : sum)
        for (int item = 0; item < 9; item++) {
            char byte = 0;
            int input = open(argv[1], O_RDONLY);
            sum += read(input, &byte, 1) == 1 && byte == 'x';
            close(input);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    puts("ready"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    printf("%d\n", sum);
    return MPI_Finalize();
}
