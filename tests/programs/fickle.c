/* Works for some seconds, and has the flaw that its argument names. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include <x86intrin.h>

int main(int argc, char **argv) {
    int rank;
    unsigned long long mine = 1, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 600; step++) {
        usleep(5000);
        /* No runtime can record the processor's own counter. */
        if (!strcmp(argv[1], "counter")) mine = __rdtsc();
        MPI_Allreduce(&mine, &sum, 1, MPI_UNSIGNED_LONG_LONG, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 1) {
        FILE *result = fopen("result", "w");
        fprintf(result, "done\n");
        if (!strcmp(argv[1], "timer")) fprintf(result, "finished at %.9f\n", MPI_Wtime());
        fclose(result);
    }
    MPI_Finalize();
    return 0;
}
