/* Rank 0 looks for a typed command in the way that argv[1] names, until it has made 100 steps, and then waits for one. */
#define _GNU_SOURCE
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/select.h>
#include <unistd.h>

static char command;
static void *read_command(void *unused) { return read(0, &command, 1) == 1 ? NULL : unused; }

static int has_input(const char *way, int seconds) {
    struct pollfd input = {.fd = 0, .events = POLLIN};
    struct timespec limit = {seconds, 0};
    volatile nfds_t one = 1;
    fd_set set;
    FD_ZERO(&set);
    FD_SET(0, &set);
    if (!strcmp(way, "pselect")) return pselect(1, &set, NULL, NULL, &limit, NULL);
    return strcmp(way, "ppoll") ? poll(&input, one, 1000 * seconds) : ppoll(&input, 1, &limit, NULL);
}

int main(int argc, char **argv) {
    int rank, provided, is_threaded = !strcmp(argv[1], "thread");
    pthread_t reader;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && is_threaded) pthread_create(&reader, NULL, read_command, NULL);
    for (int step = 0; step < 100; step++, usleep(2000)) {
        if (rank == 0 && !is_threaded && has_input(argv[1], 0)) read_command(NULL);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) {
        puts("ready"), fflush(stdout);
        if (is_threaded) pthread_join(reader, NULL);
        else if (has_input(argv[1], 100)) read_command(NULL);
        printf("got %c\n", command);
    }
    MPI_Finalize();
}
