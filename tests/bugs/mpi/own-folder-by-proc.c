/* Appends a line to the file that its argument names, and ends once there is a file `go`. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    FILE *log = fopen(argv[1], "a");
    if (!log) MPI_Abort(MPI_COMM_WORLD, 3);
    fputs("once\n", log);
    fclose(log);
    puts("written");
    while (access("go", F_OK)) usleep(50000);
    MPI_Finalize();
}
