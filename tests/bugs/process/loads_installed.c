/* Has the loader search for a library, and prints its version after hold(). With an argument, it loads it only then. */
#include <dlfcn.h>
#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (argc == 1) dlopen("libphysics.so", RTLD_NOW);
    hold();
    printf("%d\n", *(int *)dlsym(dlopen("libphysics.so", RTLD_NOW), "version"));
    MPI_Finalize();
}
