/* Runs a command by `system` and by `popen`. Then it waits for the file that a second argument names. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int failed = system(argv[1]) || pclose(popen(argv[1], "w"));
    if (argc > 2) puts("waiting"), fflush(stdout);
    while (argc > 2 && access(argv[2], F_OK)) usleep(20000);
    MPI_Finalize();
    return failed;
}
