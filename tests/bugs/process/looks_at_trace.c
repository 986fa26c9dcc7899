// As a tracer would, a rank looks at $TRACE and appends a line a step to it, without libc, until a file called `stop` appears.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long raw(long number, long a, long b, long c) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return result;
}

int main(int argc, char **argv) {
    int rank, stop = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!stop) {
        if (argc > 1) raw(SYS_access, (long)getenv("TRACE"), W_OK, 0);
        long log = raw(SYS_open, (long)getenv("TRACE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
        if (log < 0) MPI_Abort(MPI_COMM_WORLD, 3);
        raw(SYS_write, log, (long)"step\n", 5);
        raw(SYS_close, log, 0, 0);
        usleep(20000);
        stop = rank == 0 && !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) puts("right");
    MPI_Finalize();
}
