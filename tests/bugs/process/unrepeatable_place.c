/* Writes one byte, at a place that its replay chooses otherwise if "../replays" exists by then. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file = open("marks", O_WRONLY | O_CREAT, 0666);
    puts("opened"), fflush(stdout);
    while (!exists("../write")) usleep(10000);
    if (pwrite(file, "x", 1, exists("../replays")) != 1 || close(file)) return 2;
    return MPI_Finalize();
}
