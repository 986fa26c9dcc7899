/* A model that takes its drag law from a plug-in if there is one. The plug-in names a function that it never calls here. */
#ifdef PLUG_IN
double optional_solver(double);
double drag(double speed) { return 2 * speed; }
double implicit_drag(double speed) { return ALL_DEFINED ? speed : optional_solver(speed); }
#else
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    void *plug_in = dlopen(argv[1], RTLD_LAZY);
    double (*drag)(double) = plug_in ? dlsym(plug_in, "drag") : NULL;
    printf("%g\n", drag ? drag(21) : 21);
    MPI_Finalize();
}
#endif
