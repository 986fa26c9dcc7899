/* Makes so many short broadcasts from one root. */
#include <mpi.h>
#include <stdlib.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    for (int call = 0; call < atoi(words[1]); call++) {
        int value = call;
        MPI_Bcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
