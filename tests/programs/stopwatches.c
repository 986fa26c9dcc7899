/* Every rank reads its clocks far more often than survivors can keep up with, and all share what they have read.
 * Their tallies agree only if no rank has seen a history that the others have not. Each rank has a slot of its own in the
 * sum, and counts what it has read itself in place of that, so the replay of a leaf of the reduction shows too.
 * With a second argument they also exchange, and ignore, whether the file of that name exists now, which a replay may find otherwise. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "unrecorded.h"

enum { READINGS = 20000 };
static const clockid_t CLOCKS[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME};

int main(int argc, char **argv)
{
    int rank, size, laps = atoi(argv[1]);
    uint64_t tally = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int lap = 1; lap <= laps; lap++) {
        uint64_t own = 0, all, highest, given[size], slots[size];
        for (int reading = 0; reading < READINGS; reading += 5) {
            own = own * 31 + (uint64_t)(MPI_Wtime() * 1e9);
            for (int clock = 0; clock < 4; clock++) {
                struct timespec now;
                clock_gettime(CLOCKS[clock], &now);
                own = own * 31 + (uint64_t)now.tv_nsec;
            }
        }
        for (int slot = 0; slot < size; slot++)
            given[slot] = slot == rank ? own : 0;
        MPI_Allreduce(given, slots, size, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        for (int slot = 0; slot < size; slot++)
            tally = tally * 31 + (slot == rank ? own : slots[slot]);
        MPI_Allreduce(&tally, &highest, 1, MPI_UINT64_T, MPI_BOR, MPI_COMM_WORLD);
        if (argc > 2) {
            own = (uint64_t)exists(argv[2]);
            MPI_Allreduce(&own, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        }
        if (rank == 0) {
            printf("lap %d: %s\n", lap, highest == tally ? "agreed" : "disputed");
            fflush(stdout);
        }
        usleep(20000);
    }
    MPI_Finalize();
}
