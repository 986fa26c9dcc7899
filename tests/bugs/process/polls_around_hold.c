/* Reads the commands that are waiting on standard input, before and after hold(). */
#include <poll.h>
#include "steps.h"

int main(int argc, char **argv) {
    struct pollfd input = {.fd = 0, .events = POLLIN};
    int count = 0;
    char command;
    MPI_Init(&argc, &argv);
    for (int step = 0; step < 20; step++, usleep(10000)) {
        if (step == 10) hold();
        if (poll(&input, 1, 0) == 1) count += read(0, &command, 1);
    }
    printf("%d commands\n", count);
    MPI_Finalize();
}
