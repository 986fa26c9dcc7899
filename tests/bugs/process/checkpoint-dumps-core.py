#!/usr/bin/env -S python3 -B
# Bug I1.
"""A seccomp filter kills whatever calls `ptrace`, as systemd's do. A threaded rank must be saved, and no core file replace the job's."""
from harness import Job, build, fresh, main
from short_models import FRAME

BEFORE = r"""#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
struct sock_filter no_tracing[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ptrace, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
};
void *idle(void *unused) { for (;;) pause(); }
"""
BODY = r"""if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, no_tracing})) return 2;
    setrlimit(RLIMIT_CORE, &(struct rlimit){1 << 20, 1 << 20});
    pthread_create(&(pthread_t){0}, NULL, idle, NULL), puts("begun"), fflush(stdout);
    while (access("end", F_OK)) usleep(20000), barrier();"""


def test(folder):
    (source := folder / "model.c").write_text(FRAME.replace("BEFORE", BEFORE).replace("BODY", BODY))
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", build(folder, source))
    job.until("the thread runs", lambda: job.stdout)
    earlier = len(job.events("saved"))
    job.until("three checkpoints", lambda: len(job.events("saved")) >= earlier + 3)
    (job.cwd / "end").touch()
    found = job.wait(), [it.name for it in job.cwd.iterdir()]
    return found == (0, ["end"]), f"the code and the files are {found}"


main(test)
