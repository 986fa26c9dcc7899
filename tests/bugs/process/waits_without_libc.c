/* A thread sleeps for an hour, or again and again for so many nanoseconds. Counts its failures until the file `end` appears. */
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int failures;

__attribute__((noipa)) static long call(long number, void *first) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(0L) : "rcx", "r11", "memory");
    return number;
}

static void *doze(void *time) {
    for (;;) failures += call(SYS_nanosleep, time) != 0;
}

int main(int count, char **words) {
    static struct timespec time = {3600, 0};
    int level;
    pthread_t thread;
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
    if (count > 1) time = (struct timespec){0, atol(words[1])};
    pthread_create(&thread, NULL, doze, &time);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    printf("%d\n", failures);
    return MPI_Finalize();
}
