// A solver, a plug-in that calls it, or a program that opens each of its arguments and calls the last.
#if defined ORDER
int order(void) { return ORDER; }
#elif defined PLUG_IN
int order(void);
int solvers_order(void) { return order(); }
#else
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    void *library = NULL;
    MPI_Init(&argc, &argv);
    for (int index = 1; index < argc; index++)
        if (!(library = dlopen(argv[index], RTLD_LAZY))) return 3;
    int (*solvers_order)(void) = dlsym(library, "solvers_order");
    printf("%d\n", solvers_order());
    return MPI_Finalize();
}
#endif
