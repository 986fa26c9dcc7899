/* A ring passes bursts of small messages, and now and then a large one, until the file `enough` exists. Every byte is checked. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int length(long message) { return message % 97 ? message % 23 : 50000; }

int main(int argc, char **argv) {
    static unsigned char bytes[50000];
    int rank, size, stop = 0;
    long sent = 0, taken = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int to = (rank + 1) % size, from = (rank + size - 1) % size;
    for (int round = 1; !stop; round++) {
        for (int burst = 0; burst < 300; burst++) {
            for (int left = burst % 4; left >= 0; left--, sent++) {
                for (int at = 0; at < length(sent); at++) bytes[at] = (sent + at + to) % 251;
                MPI_Send(bytes, length(sent), MPI_BYTE, to, 0, MPI_COMM_WORLD);
            }
            for (; taken < sent; taken++) {
                MPI_Recv(bytes, length(taken), MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                for (int at = 0; at < length(taken); at++)
                    if (bytes[at] != (taken + at + rank) % 251) MPI_Abort(MPI_COMM_WORLD, 3);
            }
        }
        if (rank == 0) {
            printf("%d\n", round);
            fflush(stdout);
            stop = access("enough", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
