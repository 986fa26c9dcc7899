/* Rank 1 polls until `hold` is gone, which it learns in a way that does not replay, and then writes a file. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void *beat(void *unused) { for (;;) usleep(20000); }
static void *save(void *name) { return close(creat(name, 0644)), NULL; }

static int is_held(void) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "0"((long)SYS_access), "D"("hold"), "S"(0L) : "rcx", "r11", "memory");
    return result == 0;
}

int main(int argc, char **argv) {
    int rank, provided, arrived;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) {
        pthread_create(&thread, NULL, beat, NULL);
        pthread_create(&thread, NULL, save, "first"), pthread_join(thread, NULL);
        for (int polls = 0; polls < 10 || is_held(); polls++, usleep(1000)) {
            MPI_Iprobe(0, 0, MPI_COMM_WORLD, &arrived, MPI_STATUS_IGNORE);
            if (polls == 9) puts("polling");
        }
        save("second");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
