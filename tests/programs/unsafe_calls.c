// Does things that cannot be replayed, each of which the user must be told of.

#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    close(socket(AF_INET, SOCK_STREAM, 0));
    close(open("/dev/ptmx", O_RDWR));
    pclose(popen("true", "r"));
    int file = open("mapped", O_RDWR | O_CREAT, 0666);
    printf("map: %s\n", mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0) == MAP_FAILED ? "refused" : "allowed");
    printf("pipe: %s\n", mkfifo("fifo", 0666) ? "refused" : "allowed");
    printf("system file: %s\n", fopen("/usr/lib/no-such-folder/settings", "w") ? "allowed" : "refused");
    MPI_Finalize();
    return 0;
}
