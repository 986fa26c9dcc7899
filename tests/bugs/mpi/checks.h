/* The `main` of a program for `judge` in harness.py. The program defines `test`. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(holds) ((holds) || (printf("WRONG: line %d: %s\n", __LINE__, #holds), MPI_Abort(MPI_COMM_WORLD, 1)))

static int me, ranks;
static void test(void);

int main(void) {
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    test();
    fputs("right\n", stdout);
    return MPI_Finalize();
}
