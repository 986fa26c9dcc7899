/* Two ranks take turns with locks on one file, and rank 0 prints what each attempt of rank 1's gave. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/file.h>
#include "steps.h"

#define BY(who, result) tell(who, rank == who && (result))
static int rank;

static void tell(int who, int result) {
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Bcast(&result, 1, MPI_INT, who, MPI_COMM_WORLD);
    if (rank == 0 && who == 1) printf("%d", result);
}

static int takes(int file, int command, int type, long start, long length) {
    return !fcntl(file, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open("locked", O_RDWR | O_CREAT, 0644), other = open("locked", O_RDWR);
    struct flock found = {.l_type = F_RDLCK, .l_start = 15};
    BY(0, takes(file, F_SETLK, F_WRLCK, 0, 30) && takes(file, F_SETLK, F_UNLCK, 10, 10));
    hold();
    BY(1, takes(file, F_SETLK, F_RDLCK, 9, 2));
    BY(1, takes(file, F_SETLK, F_WRLCK, 10, 10));
    BY(1, !fcntl(file, F_GETLK, &found) && found.l_type == F_WRLCK && found.l_start == 20 && found.l_len == 10);
    BY(1, !lockf(file, F_TLOCK, 0));
    BY(1, takes(other, F_OFD_SETLK, F_RDLCK, 10, 1));
    BY(1, !flock(file, LOCK_SH | LOCK_NB));
    BY(1, !flock(other, LOCK_EX | LOCK_NB));
    BY(0, !close(other));
    BY(1, !lockf(file, F_TLOCK, 0));
    BY(0, !flock(file, LOCK_SH));
    BY(1, !flock(file, LOCK_EX | LOCK_NB));
    MPI_Finalize();
    /* Only rank 0's exit lets this go on. */
    return rank == 1 && flock(file, LOCK_EX);
}
