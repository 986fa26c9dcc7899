/* Rank 0 reads a parameter from its standard input if it finds, in the way that its argument names, that there is any. */
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

static int has_input(const char *way) {
    struct stat input;
    int unread = 0;
    if (!strcmp(way, "fstat")) return !fstat(0, &input) && S_ISFIFO(input.st_mode);
    if (!strcmp(way, "stat")) return !stat("/dev/stdin", &input) && S_ISFIFO(input.st_mode);
    if (!strcmp(way, "ioctl")) return poll(&(struct pollfd){0, POLLIN}, 1, -1) && !ioctl(0, FIONREAD, &unread) && unread == 4;
    return 1;
}

int main(int argc, char **argv) {
    int steps = 1;
    MPI_Init(&argc, &argv);
    if (has_input(argv[1]) && scanf("%d", &steps) != 1) MPI_Abort(MPI_COMM_WORLD, 3);
    printf("%d\n", steps);
    MPI_Finalize();
}
