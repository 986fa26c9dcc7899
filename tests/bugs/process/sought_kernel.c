/* As generated_kernel.c, but the loader seeks the kernel: by its name, or with an argument as what a plug-in needs. */
#include <dlfcn.h>
#include <stdlib.h>
#include "steps.h"

static long phase(int factor, int is_needed) {
    FILE *source = fopen("kernel.c", "w");
    fprintf(source, "long kernel(long x) { return %d * x; }\n", factor);
    const char *build = "cc -shared -fPIC -o libkernel.so kernel.c && cc -shared -o plug.so -Wl,--no-as-needed -L. -lkernel";
    if (fclose(source) || system(build)) MPI_Abort(MPI_COMM_WORLD, 9);
    void *library = dlopen(is_needed ? "./plug.so" : "libkernel.so", RTLD_NOW);
    if (!library) MPI_Abort(MPI_COMM_WORLD, 9);
    long result = ((long (*)(long))dlsym(library, "kernel"))(1);
    dlclose(library);
    return result;
}

int main(int argc, char **argv) {
    int rank;
    long sum = 0, total;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) sum = phase(1, argc > 1), sum += phase(100, argc > 1);
    hold();
    MPI_Reduce(&sum, &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %ld\n", total);
    MPI_Finalize();
}
