/* Prints its steps until a file named `stop` appears. Once there is one named `talk`, rank 0 sends a single datagram on
 * loopback, which no replay may repeat, and prints that it has. */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, stop = 0, has_talked = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; !stop; step++) {
        if (rank == 0 && !has_talked && access("talk", F_OK) == 0) {
            struct sockaddr_in peer = {.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(INADDR_LOOPBACK)}};
            int outlet = socket(AF_INET, SOCK_DGRAM, 0);
            sendto(outlet, "", 1, 0, (struct sockaddr *)&peer, sizeof peer);
            close(outlet);
            has_talked = puts("talked") >= 0;
        }
        if (rank == 0) {
            printf("%d\n", step);
            fflush(stdout);
            usleep(10000);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
