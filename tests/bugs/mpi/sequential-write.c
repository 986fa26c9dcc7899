/* Gives MPI_MODE_SEQUENTIAL as a hint, which Open MPI lets pass. Like most programs, it does not look at the file calls' codes. */
#include <mpi.h>

int main(int argc, char **argv) {
    int rank;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "result", MPI_MODE_CREATE | MPI_MODE_WRONLY | (argc > 1 ? MPI_MODE_SEQUENTIAL : 0), MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 2 * rank, rank ? "cd" : "ab", 2, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Finalize();
}
