/* A model that takes its drag law from a plug-in if there is one. The plug-in names a solver that only another library has.
 *
 *     lazy-plug-in PLUG_IN [now | call | global SOLVER | local SOLVER]
 *
 * `now` loads it with RTLD_NOW. `call` calls the missing function, and `global` does once the solver is loaded and a file `go` exists.
 * `local` loads the solver first, but out of the plug-in's reach.
 */
#if defined(SOLVER)
double optional_solver(int a, int b, int c, int d, int e, int f, int g, double x, double y) { return a + b + c + d + e + f + g + x * y; }
#elif defined(PLUG_IN)
double optional_solver(int, int, int, int, int, int, int, double, double);
double drag(double speed) { return 2 * speed; }
double implicit_drag(double speed) { return ALL_DEFINED ? speed : optional_solver(1, 2, 3, 4, 5, 6, 7, speed, 2); }
#else
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char how = argc > 2 ? argv[2][0] : 0;
    MPI_Init(&argc, &argv);
    if (how == 'l' && !dlopen(argv[3], RTLD_LAZY)) return 3;
    void *plug_in = dlopen(argv[1], how == 'n' ? RTLD_NOW : RTLD_LAZY);
    if (plug_in && dlerror()) return 4;
    if (how == 'g') {
        puts("ready"), fflush(stdout);
        while (access("go", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
        dlopen(argv[3], RTLD_LAZY | RTLD_GLOBAL);
    }
    double (*drag)(double) = plug_in ? dlsym(plug_in, how == 'g' || how == 'c' ? "implicit_drag" : "drag") : NULL;
    printf("%g\n", drag ? (drag(21) + drag(21)) / 2 : 21);
    MPI_Finalize();
}
#endif
