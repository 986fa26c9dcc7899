/* A profiler, which finds MPI in both of the usual ways. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

static int barriers;

int MPI_Barrier(MPI_Comm comm) {
    barriers++;
    return ((int (*)(MPI_Comm))dlsym(RTLD_NEXT, "MPI_Barrier"))(comm);
}

int MPI_Finalize(void) {
    printf("the tool saw %d\n", barriers);
    return PMPI_Finalize();
}
