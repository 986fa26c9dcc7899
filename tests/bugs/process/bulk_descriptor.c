/* Writes 64 MiB to `data` in one run, and lists the kernel's descriptors. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char block[1 << 20], found[1 << 16];
    long length = 0, got;
    MPI_Init(&argc, &argv);
    int file = open("data", O_WRONLY | O_CREAT, 0644);
    for (int i = 0; i < 64; i++)
        if (write(file, block, sizeof block) != sizeof block) return 3;
    for (int descriptor = 0; descriptor < 1024; descriptor++) {
        char name[32];
        sprintf(name, "/proc/self/fd/%d", descriptor);
        /* A file call through libc could end the run of writes. */
        __asm__ volatile("syscall" : "=a"(got) : "a"(SYS_readlink), "D"(name), "S"(found + length), "d"(1000) : "rcx", "r11", "memory");
        if (got > 0) length += got, found[length++] = '\n';
    }
    fputs(found, stdout);
    MPI_Finalize();
}
