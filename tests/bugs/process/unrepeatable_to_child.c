/* Rank 1 has a value that no replay repeats. It sends that to rank 2, which passes it to a child that writes `first`: through a
 * pipe or in its command. With "late", rank 2 prints it instead, and after `stop` a child that rank 0 has long had writes `late`. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static int start(const char *command) {
    int ends[2];
    if (pipe(ends)) return -1;
    if (!fork()) dup2(ends[0], 0), close(ends[1]), execl("/bin/sh", "sh", "-c", command, NULL);
    close(ends[0]);
    return ends[1];
}

static void feed(int child, const char *value) {
    if (write(child, value, strlen(value)) > 0) close(child), wait(NULL);
}

int main(int argc, char **argv) {
    int rank, is_late = !strcmp(argv[1], "late");
    char value[32] = "", command[64];
    sprintf(value, "%020llu", unrecorded_time());
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int child = rank == 0 && is_late ? start("cat >late") : -1;
    if (rank == 0) MPI_Send(NULL, 0, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(NULL, 0, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(value, 32, MPI_CHAR, 2, 0, MPI_COMM_WORLD);
    if (rank == 2) {
        MPI_Recv(value, 32, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        sprintf(command, "echo %s >first", value);
        if (!strcmp(argv[1], "command")) pclose(popen(command, "r"));
        if (!strcmp(argv[1], "pipe")) feed(start("cat >first"), value);
        while (exists("../slow")) usleep(20000);
        puts(is_late ? value : "written"), fflush(stdout);
    }
    while (rank == 1 && access("stop", F_OK)) usleep(20000);
    if (rank == 1) MPI_Send(value, 32, MPI_CHAR, 0, 0, MPI_COMM_WORLD), puts(value);
    if (rank == 0) MPI_Recv(value, 32, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (child >= 0) feed(child, value);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
