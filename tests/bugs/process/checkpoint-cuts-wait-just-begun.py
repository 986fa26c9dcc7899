#!/usr/bin/env -S python3 -B
# Bug I1.
"""A checkpoint must cut short none of many brief waits that threads make by the program's own instruction.
With "refused" the program forbids itself `ptrace`. A wait that is then cut short must stop the job."""
import sys

from harness import Job, build, fresh, main

SOURCE = r"""#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <mpi.h>
#include <pthread.h>
#include <sys/prctl.h>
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
static struct sock_filter no_tracing[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ptrace, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
};
int main(int count, char **words) {
    if (count > 1 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, no_tracing})) return 2;
    MPI_Init(0, 0);
    for (int thread = 0; thread < 8; thread++) pthread_create(&(pthread_t){0}, NULL, doze, NULL);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize(), is_cut;
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, is_refused = build(folder, folder / "model.c", "-pthread"), "refused" in sys.argv
    job = Job(fresh(folder, "job"), "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", program, *sys.argv[1:])
    job.until("eight checkpoints", lambda: len(job.events("saved")) >= 8 or is_refused and job.process.poll() is not None, 120)
    (job.cwd / "end").touch()
    return job.wait() == 0 or is_refused and "cannot be resumed" in job.stderr, f"code {job.wait(0)}"


main(test)
