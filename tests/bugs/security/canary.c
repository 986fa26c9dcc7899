/* Prints the stack protector's canary. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    unsigned long canary;
    MPI_Init(&argc, &argv);
    __asm__("mov %%fs:0x28, %0" : "=r"(canary));
    printf("canary %lx\n", canary);
    MPI_Finalize();
}
