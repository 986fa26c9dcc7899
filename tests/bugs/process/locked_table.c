/* Keeps a plug-in's table inaccessible between uses, to catch stray pointers. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank;
    long sum = 0;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    void *plug_in = dlopen(words[1], RTLD_NOW), *table = dlsym(plug_in, "table");
    long (*look_up)(int) = dlsym(plug_in, "look_up");
    for (int step = 0; step < 300; step++) {
        mprotect(table, 8192, PROT_READ | PROT_WRITE);
        long value = look_up(step % 3);
        mprotect(table, 8192, PROT_NONE);
        usleep(10000);
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        sum += value;
    }
    if (rank == 0) printf("%ld\n", sum);
    MPI_Finalize();
}
