/* Copies its input to stdout, says where it is on stderr, and ends with the code that it is given. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char folder[4096];
    struct rlimit stack;
    MPI_Init(&argc, &argv);
    for (int letter; (letter = getchar()) != EOF;) putchar(letter);
    fflush(stdout);
    getrlimit(RLIMIT_STACK, &stack);
    if (getenv("SAY")) fprintf(stderr, "%s %ld\n", strrchr(getcwd(folder, sizeof folder), '/'), (long)stack.rlim_cur);
    MPI_Finalize();
    return argc > 1 ? atoi(argv[1]) : 0;
}
