/* Rank 0 lets the others append to one file in order of arrival, until a file named `stop` appears. At the end it
 * counts the lines that are not in that order. No rank's own requests depend on it. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static unsigned char order[1 << 24];

int main(int argc, char **argv)
{
    int rank, ranks, stop = 0, turns = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int file = rank ? open("turns", O_WRONLY | O_CREAT | O_APPEND, 0600) : -1;
    for (int round = 0; !stop; round++) {
        if (rank == 0) {
            for (int turn = 1; turn < ranks; turn++) {
                MPI_Status status;
                MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
                int next = order[turns++] = status.MPI_SOURCE;
                MPI_Sendrecv(NULL, 0, MPI_BYTE, next, 1, NULL, 0, MPI_BYTE, next, 2, MPI_COMM_WORLD, &status);
            }
            printf("round %d\n", round);
            fflush(stdout);
            stop = access("stop", F_OK) == 0;
        } else {
            MPI_Sendrecv(NULL, 0, MPI_BYTE, 0, 0, NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            if (write(file, &rank, 1) != 1)
                MPI_Abort(MPI_COMM_WORLD, 2);
            MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) {
        FILE *queue = fopen("turns", "r");
        int misplaced = 0;
        for (int turn = 0; turn < turns; turn++)
            misplaced += fgetc(queue) != order[turn];
        printf("%d misplaced\n", misplaced + (fgetc(queue) != EOF));
    }
    MPI_Finalize();
}
