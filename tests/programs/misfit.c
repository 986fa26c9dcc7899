/* Ends as its argument says: with that code from rank 1, or after a call that Holdfast does not support. */
#include <mpi.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    int rank;
    char port[MPI_MAX_PORT_NAME];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(argv[1], "ignored")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (!strcmp(argv[1], "ignored") || !strcmp(argv[1], "fatal")) MPI_Open_port(MPI_INFO_NULL, port);
    MPI_Finalize();
    return rank == 1 ? atoi(argv[1]) : 0;
}
