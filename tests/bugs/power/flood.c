/* Prints so many numbered lines of 100 bytes, as fast as it can. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    static char buffer[1 << 20];
    MPI_Init(&argc, &argv);
    setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
    for (int line = 0; line < atoi(argv[1]); line++) printf("%99d\n", line);
    fflush(stdout);
    return MPI_Finalize();
}
