/* Opens the file `result` and stops itself. Then it writes 64 KiB of `x` there, and says what `fsync` makes of that. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char bytes[64 << 10];
    MPI_Init(&argc, &argv);
    int file = open("result", O_WRONLY | O_CREAT | O_APPEND, 0600);
    raise(SIGSTOP);
    memset(bytes, 'x', sizeof bytes);
    puts(write(file, bytes, sizeof bytes) == sizeof bytes && fsync(file) == 0 ? "synced" : "failed");
    MPI_Finalize();
}
