#!/usr/bin/env -S python3 -B
# Bug I74.
"""Checkpoints must not cost a rank its life if its threads back off for short, varying times without libc."""
from harness import Job, build, fresh, main

SOURCE = """
#include <mpi.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>
__attribute__((noipa)) static void call(long number, int *word, struct timespec *time) {
    register void *fourth __asm__("r10") = time;
    __asm__ volatile("syscall" : "+a"(number) : "D"(word), "S"(128L), "d"(*word), "r"(fourth) : "rcx", "r11", "memory");
}
static void *back_off(void *unused) {
    for (int turn = 0;; turn++) call(SYS_futex, &turn, &(struct timespec){0, 1000 * (turn % 50)});
}
int main(int count, char **words) {
    MPI_Init(&count, &words);
    for (int thread = 0; thread < 8; thread++) pthread_create(&(pthread_t){0}, NULL, back_off, NULL);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program = build(folder, folder / "model.c", "-pthread")
    job = Job(fresh(folder, "job"), "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", program)
    job.until("eight checkpoints", lambda: len(job.events("saved")) >= 8 or job.events("restored"), 120)
    (job.cwd / "end").touch()
    found = job.wait(), len(job.events("restored"))
    return found == (0, 0), f"the code, and the count of restores: {found}"


main(test)
