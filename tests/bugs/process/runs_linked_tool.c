/* With an argument, it prints what that command has said. Without one it is a tool that never starts MPI, like h5dump. */
#include "steps.h"

int main(int argc, char **argv) {
    int is_initialized;
    MPI_Initialized(&is_initialized);
    if (argc == 1) return printf("initialized %d\n", is_initialized) < 0;
    MPI_Init(&argc, &argv);
    char said[256] = "";
    FILE *child = popen(argv[1], "r");
    if (!fread(said, 1, sizeof said - 1, child)) puts("nothing");
    pclose(child);
    hold();
    fputs(said, stdout);
    return MPI_Finalize();
}
