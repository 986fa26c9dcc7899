/* Prints what a library that it loads makes of each step, until a file named `stop` appears. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv)
{
    int rank, stop = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int (*twice)(int) = dlsym(dlopen("libplug.so", RTLD_NOW), "twice");
    for (int step = 0; !stop; step++) {
        if (rank == 0) {
            printf("%d\n", twice(step));
            fflush(stdout);
            usleep(5000);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
