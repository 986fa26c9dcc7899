/* Rank 1 sends a number each step, which rank 0 prints. While the script listens on port 16001 of its own bridge, rank 1 does
 * something else at every 20th step. That stands in for a race, or a sick machine, whose outcome the script decides.
 * Once there is a file `unsaved`, a socket bars further checkpoints.
 *
 *     fickle STEPS print|value|size|abort|exit
 */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_switched(void) {
    struct sockaddr_in hub = {AF_INET, htons(16001), {inet_addr("10.214.255.1")}};
    int descriptor = socket(AF_INET, SOCK_STREAM, 0), result = connect(descriptor, (void *)&hub, sizeof hub);
    close(descriptor);
    return !result;
}

int main(int argc, char **argv) {
    int rank, is_unsaved = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (long step = 1; step <= atol(argv[1]); step++) {
        const char *way = rank == 1 && step % 20 == 0 && is_switched() ? argv[2] : "";
        long numbers[2] = {step + !strcmp(way, "value")};
        if (!strcmp(way, "print")) puts("error: out of range"), fflush(stdout), usleep(300000), MPI_Abort(MPI_COMM_WORLD, 7);
        if (!strcmp(way, "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
        if (!strcmp(way, "exit")) exit(7);
        if (rank == 1) MPI_Send(numbers, 1 + !strcmp(way, "size"), MPI_LONG, 0, 0, MPI_COMM_WORLD);
        if (rank == 0) MPI_Recv(numbers, 1, MPI_LONG, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) printf("%ld\n", numbers[0]), fflush(stdout);
        int begins = rank == 0 && !is_unsaved && !access("unsaved", F_OK);
        MPI_Bcast(&begins, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (begins) is_unsaved = socket(AF_UNIX, SOCK_STREAM, 0) >= 0;
        if (begins && rank == 0) puts("unsaved");
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(20000);
    }
    MPI_Finalize();
}
