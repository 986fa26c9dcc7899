/* Every rank writes 20 MiB to a file that it leaves open. After a barrier rank 1 ends the job, by "abort" or by "crash". */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char piece[64 << 10];
    int rank;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "log.%d", rank);
    int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644), aborts = !strcmp(argv[1], "abort");
    for (int i = 0; i < (aborts && rank == 1 ? 0 : 320); i++)
        if (MPI_Wtime() < 0 || write(file, piece, sizeof piece) != sizeof piece) return 9;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && aborts) MPI_Abort(MPI_COMM_WORLD, 0);
    if (rank == 1) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
