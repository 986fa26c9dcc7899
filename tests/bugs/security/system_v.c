/* Uses the System V object that argv[1] and argv[2] name. With "sum", the ranks add up their numbers in objects of their own. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

static void add_up(int key) {
    int rank, segment = shmget(key, 4096, IPC_CREAT | 0600), *sum = shmat(segment, 0, 0), lock;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) semctl(lock = semget(IPC_PRIVATE, 1, 0600), 0, SETVAL, 1);
    MPI_Bcast(&lock, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (semop(lock, &(struct sembuf){0, -1, 0}, 1)) exit(3);
    *sum += rank + 1;
    if (semop(lock, &(struct sembuf){0, 1, 0}, 1)) exit(3);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("sum %d\n", *sum), shmctl(segment, IPC_RMID, 0), semctl(lock, 0, IPC_RMID);
}

int main(int argc, char **argv) {
    struct { long type; char text[64]; } message = {0};
    int number = atoi(argv[2]);
    MPI_Init(&argc, &argv);
    if (!strcmp(argv[1], "sum")) add_up(number);
    if (!strcmp(argv[1], "key")) number = shmget(number, 4096, IPC_CREAT | 0600);
    char *found = strcmp(argv[1], "key") && strcmp(argv[1], "segment") ? "" : shmat(number, 0, SHM_RDONLY);
    if (!strcmp(argv[1], "queue") && msgrcv(number, &message, 63, 0, IPC_NOWAIT) > 0) found = message.text;
    if (!strcmp(argv[1], "semaphores")) semctl(number, 0, SETVAL, 7);
    if (found != (char *)-1) puts(found);
    MPI_Finalize();
}
