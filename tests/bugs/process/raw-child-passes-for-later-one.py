#!/usr/bin/env -S python3 -B
# Bug I190.
"""The child of a raw `fork` must not append again, also if its rank has caught up by then and started another child."""
import time

from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <sys/syscall.h>
#include "steps.h"
static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
int main(void) {
    int go[2], done[2];
    char byte;
    MPI_Init(0, 0);
    if (pipe(go) || pipe(done)) return 2;
    if (!raw(SYS_fork, 0, 0, 0)) {
        if (!raw(SYS_access, (long)"__pycache__/replay", 0, 0)) raw(SYS_read, go[0], (long)&byte, 1);
        raw(SYS_write, raw(SYS_open, (long)"log", O_WRONLY | O_APPEND, 0), (long)"x", 1);
        raw(SYS_write, done[1], (long)"x", 1), raw(SYS_exit_group, 0, 0, 0);
    }
    // The kernel tells when a process has begun only to 10 ms.
    raw(SYS_poll, 0, 0, 30);
    hold();
    FILE *later = popen("exec yes", "r");
    fgetc(later);
    raw(SYS_write, go[1], (long)"x", 1), raw(SYS_read, done[0], (long)&byte, 1);
    pclose(later);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}"), fresh(folder, "run")
    (cwd / "hold").touch(), (cwd / "log").touch()
    # A file that is no older than the launch counts as changed.
    time.sleep(0.1)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "1h", program)
    job.until("it has appended", lambda: "holding" in job.stdout and (cwd / "log").read_text())
    job.mark_replay()
    job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(), (cwd / "log").read_text(), "not started by fork" in job.stderr
    return found == (1, "x", True), f"the code, the log, and whether the cause is named: {found}"


main(test)
