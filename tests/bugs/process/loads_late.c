/* Loads a library by its name alone, after hold(). */
#include <dlfcn.h>
#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    hold();
    void *library = dlopen("libplug.so", RTLD_NOW);
    printf("%d\n", library ? *(int *)dlsym(library, "answer") : 0);
    MPI_Finalize();
}
