/* In each of so many steps rank 0 computes for so many seconds, while the others poll.
 * All have enough state to make checkpoints rare. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../../examples/ocean/noise.h"

char state[96 << 20];

int main(int argc, char **argv)
{
    int rank;
    uint64_t hash = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    memset(state, 1, sizeof state);
    for (int step = 0; step < atoi(argv[1]); step++) {
        MPI_Request request;
        if (rank == 0) {
            for (double until = MPI_Wtime() + atof(argv[2]); MPI_Wtime() < until;)
                for (volatile int turn = 0; turn < 1000000; turn++) {
                }
            hash = mix(hash, (uint64_t)step + 1);
        }
        MPI_Ibcast(&hash, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD, &request);
        for (int done = 0; !done;)
            MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        if (rank == 1) {
            printf("%016" PRIx64 "\n", hash);
            fflush(stdout);
        }
    }
    MPI_Finalize();
    return 0;
}
