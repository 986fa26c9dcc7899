/* Rank 1 polls until `hold` is gone, which it learns in a way that does not replay, and then writes a file.
 * With the argument "message" its polls take one meanwhile, and with "helper" another thread writes the file.
 * With "messages" they take three, of which two are long.
 * With "sleeper" the first thread waits for that by sleeping. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "../../programs/unrecorded.h"

static char block[1500000];

static void *beat(void *unused) { for (;;) usleep(20000); }
static void *save(void *name) { return close(creat(name, 0644)), NULL; }

int main(int argc, char **argv) {
    int rank, provided, arrived, told = 0;
    const char *way = argc > 1 ? argv[1] : "";
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && !strcmp(way, "message")) {
        while (access("send", F_OK) != 0) usleep(10000);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    if (rank == 0 && !strcmp(way, "messages")) {
        while (access("send", F_OK) != 0) usleep(10000);
        for (int tag = 2; tag >= 0; tag--) MPI_Send(block, tag ? sizeof block : 0, MPI_BYTE, 1, tag, MPI_COMM_WORLD);
    }
    if (rank == 1) {
        pthread_create(&thread, NULL, beat, NULL);
        pthread_create(&thread, NULL, save, "first"), pthread_join(thread, NULL);
        for (int polls = 0; polls < 10 || exists("hold"); polls++, usleep(1000)) {
            MPI_Iprobe(0, 0, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
            if (polls == 9) puts("polling");
            if (arrived && !strcmp(way, "messages") && !told++) fputs("taken\n", stderr);
        }
        if (!strcmp(way, "helper")) pthread_create(&thread, NULL, save, "second"), pthread_join(thread, NULL);
        else if (!strcmp(way, "sleeper")) for (pthread_create(&thread, NULL, save, "second"); pthread_tryjoin_np(thread, NULL);) usleep(1000);
        else save("second");
        if (!strcmp(way, "message")) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int tag = 2; !strcmp(way, "messages") && tag >= 0; tag--)
            MPI_Recv(block, sizeof block, MPI_BYTE, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
