/* Prints so many numbered lines of 100 bytes, as fast as it can: to stdout, or one by one to the file that is named next. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    static char buffer[1 << 20];
    MPI_Init(&argc, &argv);
    if (argc > 2 && !freopen(argv[2], "w", stdout)) abort();
    setvbuf(stdout, buffer, argc > 2 ? _IOLBF : _IOFBF, sizeof buffer);
    for (int line = 0; line < atoi(argv[1]); line++) printf("%99d\n", line);
    fflush(stdout);
    return MPI_Finalize();
}
