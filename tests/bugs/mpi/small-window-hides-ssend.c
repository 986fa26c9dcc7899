/* The last rank sends rank 0 more than its window, and then a synchronous message. Rank 0 has posted both receives, but waits
 * for rank 1, which waits for the last. The other ranks' streams come first, and so make that window small. */
#include <mpi.h>
#include <stdio.h>

static char block[1800000];

int main(int argc, char **argv) {
    int me, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int last = size - 1;
    if (me == 0) {
        MPI_Request posted[2];
        for (int from = 1; from < last; from++) MPI_Recv(NULL, 0, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Irecv(block, sizeof block, MPI_BYTE, last, 1, MPI_COMM_WORLD, &posted[0]);
        MPI_Irecv(NULL, 0, MPI_BYTE, last, 2, MPI_COMM_WORLD, &posted[1]);
        MPI_Send(NULL, 0, MPI_BYTE, last, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_BYTE, 1, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Waitall(2, posted, MPI_STATUSES_IGNORE);
        puts("done");
    } else if (me == last) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(block, sizeof block, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
        MPI_Ssend(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
        MPI_Send(NULL, 0, MPI_BYTE, 1, 3, MPI_COMM_WORLD);
    } else {
        MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    }
    if (me == 1) {
        MPI_Recv(NULL, 0, MPI_BYTE, last, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_BYTE, 0, 3, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
