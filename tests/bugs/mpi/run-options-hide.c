/* Prints the first line of a file, and fails if it cannot. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    char line[80];
    MPI_Init(0, 0);
    FILE *file = fopen(argv[1], "r");
    int has_read = file && fgets(line, sizeof line, file) && puts(line);
    MPI_Finalize();
    return !has_read;
}
