/* Prints the variables that its arguments name, or waits for ever without any. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **names) {
    MPI_Init(&count, &names);
    while (count == 1) pause();
    for (int index = 1; index < count; index++) puts(getenv(names[index]) ?: "unset");
    return MPI_Finalize();
}
