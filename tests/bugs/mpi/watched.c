/* A program for tools to watch. It loads the library that argv[1] names, and rank 1 overruns a buffer. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    int rank;
    if (count > 1) dlopen(words[1], RTLD_NOW | RTLD_GLOBAL);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    volatile char *bytes = malloc(8);
    bytes[7 + rank] = 1;
    free((void *)bytes);
    MPI_Barrier(MPI_COMM_WORLD);
    FILE *log = fopen("log", "a");
    fputs("ran\n", log);
    fclose(log);
    return MPI_Finalize();
}
