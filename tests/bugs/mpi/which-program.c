/* Prints the name that it was built with, and the input that lies in the folder which PWD names. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    char path[4200], input[40] = "none";
    MPI_Init(&argc, &argv);
    snprintf(path, sizeof path, "%s/input", getenv("PWD"));
    FILE *file = fopen(path, "r");
    if (file) fscanf(file, "%39s", input);
    printf("%s %s\n", NAME, input);
    MPI_Finalize();
}
