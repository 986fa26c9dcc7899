/* Threads fill one buffer in a critical section, and whichever finds it full sends it. It ends once there is a file named `enough`. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

enum { ITEMS = 24, ROOM = 8 };

int main(int argc, char **argv) {
    int rank, provided, buffer[ROOM], filled = 0, wrong = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, go_on = 1; go_on; step++) {
#pragma omp parallel for num_threads(3) schedule(static)
        for (int item = 0; item < ITEMS; item++) {
            usleep(unrecorded_time() / 64 % 500);
#pragma omp critical
            {
                buffer[filled++] = item;
                if (filled == ROOM) MPI_Send(buffer, ROOM, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD), filled = 0;
            }
        }
        int sum = 0;
        for (int left = ITEMS; left > 0; left -= ROOM) {
            MPI_Recv(buffer, ROOM, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int at = 0; at < ROOM; at++) sum += buffer[at];
        }
        wrong += sum != ITEMS * (ITEMS - 1) / 2;
        if (rank == 0 && step % 10 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
