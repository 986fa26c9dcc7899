/* Swaps messages with little memory, and takes more once the file "grow" exists. It ends once "end" does. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char *volatile kept;
static char out[1 << 19], in[1 << 19];

static void take(const char *mib) {
    size_t bytes = (size_t)atoi(mib) << 20;
    memset(kept = malloc(bytes), 1, bytes);
}

static void swap_until(const char *file, int rank, int bytes) {
    for (int done = 0; !done; usleep(20000)) {
        MPI_Sendrecv(out, bytes, MPI_BYTE, rank ^ 1, 0, in, bytes, MPI_BYTE, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        done = !rank && !access(file, F_OK);
        MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}

int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    take(words[1]);
    swap_until("grow", rank, sizeof out);
    take(words[2]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) puts("grown"), fflush(stdout);
    swap_until("end", rank, 8);
    return MPI_Finalize();
}
