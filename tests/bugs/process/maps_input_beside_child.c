/* The rank has mapped an input that nobody changes. Its child writes a file anew, prints a line, and holds; or it is argv[1]. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (mmap(0, 1, PROT_READ, MAP_SHARED, open("mesh", O_RDONLY), 0) == MAP_FAILED) return 3;
    FILE *child = popen(argc > 1 ? argv[1] : "echo working; sleep 0.5; echo 42 > out; while test -e hold; do sleep 0.02; done", "r");
    while (fgetc(child) != EOF) {}
    hold();
    pclose(child);
    return MPI_Finalize();
}
