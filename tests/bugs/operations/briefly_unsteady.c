/* Only the very last message has an unrecorded time in it, and nothing that is printed depends on that. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int step = 1; step <= 400; step++) {
        unsigned long long value = step == 400 ? unrecorded_time() : 0;
        usleep(5000);
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UNSIGNED_LONG_LONG, MPI_MAX, MPI_COMM_WORLD);
    }
    puts("done");
    return MPI_Finalize();
}
