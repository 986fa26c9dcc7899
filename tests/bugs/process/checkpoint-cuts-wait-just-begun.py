#!/usr/bin/env -S python3 -B
# Bug I1. Expected to fail.
"""A checkpoint must cut short none of many brief waits that threads make by the program's own instruction."""
from harness import Job, build, fresh, main

SOURCE = r"""#include <errno.h>
#include <mpi.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int is_cut;
__attribute__((noipa)) static void call(long number, struct timespec *time) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(time + time->tv_nsec / 1000), "S"(0L) : "rcx", "r11", "memory");
    is_cut |= number == -EINTR;
}
static void *doze(void *unused) {
    struct timespec times[50] = {0};
    for (int turn = 0;; turn++) times[0].tv_nsec = turn % 50 * 1000, call(SYS_nanosleep, times);
}
int main(void) {
    MPI_Init(0, 0);
    for (int thread = 0; thread < 8; thread++) pthread_create(&(pthread_t){0}, NULL, doze, NULL);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize(), is_cut;
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    job = Job(fresh(folder, "job"), "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", build(folder, folder / "model.c", "-pthread"))
    job.until("eight checkpoints", lambda: len(job.events("saved")) >= 8, 120)
    (job.cwd / "end").touch()
    return job.wait() == 0, f"code {job.wait(0)}"


main(test)
