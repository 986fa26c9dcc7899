/* Prints a digest of what dlsym has left on the stack, and waits for a file. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

__attribute__((noinline)) static unsigned long left_behind(void) {
    volatile unsigned long words[256], digest = 0;
    for (int at = 0; at < 256; at++) digest = digest * 31 + words[at];
    return digest;
}

int main(void) {
    MPI_Init(NULL, NULL);
    dlsym(RTLD_DEFAULT, "puts");
    printf("left %lx\n", left_behind());
    fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    return MPI_Finalize();
}
