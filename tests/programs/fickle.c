/* Works for some seconds, and has the flaw that its argument names. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

#include "unrecorded.h"

/* The process's real id, behind libc's back. */
static long kernel_pid(void) {
    long pid = 39;
    __asm__ volatile("syscall" : "+a"(pid) : : "rcx", "r11");
    return pid;
}

int main(int argc, char **argv) {
    int rank;
    unsigned long long mine = 1, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    long first_pid = kernel_pid();
    if (!strcmp(argv[1], "seed")) mine = unrecorded_time();
    if (!strcmp(argv[1], "segment")) {
        int segment = shmget(IPC_PRIVATE, 4096, 0600);
        *(int *)shmat(segment, NULL, 0) = 1;
        shmctl(segment, IPC_RMID, NULL);
    }
    for (int step = 0; step < 600; step++) {
        usleep(5000);
        /* A clock that is read without libc is not recorded. */
        if (!strcmp(argv[1], "counter")) mine = unrecorded_time();
        MPI_Allreduce(&mine, &sum, 1, MPI_UNSIGNED_LONG_LONG, MPI_MAX, MPI_COMM_WORLD);
    }
    /* Which of two messages comes first depends on something that changes from run to run. */
    for (int round = 0; round < 64 && !strcmp(argv[1], "wildcard"); round++) {
        MPI_Status first;
        if (rank == 0) {
            MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, round, MPI_COMM_WORLD, &first);
            MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, round, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            printf("round %d was won by %d\n", round, first.MPI_SOURCE);
        } else {
            usleep(unrecorded_time() / 64 % 4000);
            MPI_Send(NULL, 0, MPI_INT, 0, round, MPI_COMM_WORLD);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    /* The winner hears so, and nothing comes of that. */
    for (int round = 0; round < 64 && !strcmp(argv[1], "race"); round++) {
        MPI_Status first = {0};
        if (rank == 0) {
            MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, round, MPI_COMM_WORLD, &first);
            MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, round, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        } else {
            usleep(unrecorded_time() / 64 % 4000);
            MPI_Send(NULL, 0, MPI_INT, 0, round, MPI_COMM_WORLD);
        }
        MPI_Bcast(&first.MPI_SOURCE, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 1) {
        FILE *result = fopen("result", "w");
        fprintf(result, "done\n");
        if (!strcmp(argv[1], "timer")) fprintf(result, "finished at %.9f\n", MPI_Wtime());
        if (!strcmp(argv[1], "timer")) fprintf(result, "%ld, %ld, %d\n", time(NULL), clock(), getpid());
        if (!strcmp(argv[1], "noise")) fprintf(result, "the answer is %llu\n", unrecorded_time());
        if (!strcmp(argv[1], "pid")) fprintf(result, "one process: %d\n", first_pid == kernel_pid());
        fclose(result);
    }
    MPI_Finalize();
    return 0;
}
