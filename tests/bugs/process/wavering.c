/* wavering PORT: gets a byte from the test, which Holdfast does not record, and prints it. After a `c` it polls before it
 * reads the clock. It ends once there is a file `stop`. */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    struct sockaddr_in test = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
    int link = socket(AF_INET, SOCK_STREAM, 0), flag;
    char byte;
    if (connect(link, (struct sockaddr *)&test, sizeof test) || recv(link, &byte, 1, 0) != 1) MPI_Abort(MPI_COMM_WORLD, 9);
    close(link);
    if (byte == 'c') MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    MPI_Wtime();
    printf("%c\n", byte);
    fflush(stdout);
    while (access("stop", F_OK)) usleep(20000);
    printf("%c\n", byte);
    MPI_Finalize();
}
