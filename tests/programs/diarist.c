/* All ranks print the time, so that no second run prints the same. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv)
{
    MPI_Init(&argc, &argv);
    for (;;) {
        printf("%.9f\n", MPI_Wtime());
        fflush(stdout);
        usleep(20000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}
