/* Runs a command by `system` and by `popen`. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int failed = system(argv[1]) || pclose(popen(argv[1], "w"));
    MPI_Finalize();
    return failed;
}
