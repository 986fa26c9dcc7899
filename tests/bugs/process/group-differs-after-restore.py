#!/usr/bin/env -S python3 -B
# Bug I124.
"""A rank leads its group under the id that it knows, also in a replay and after a restore."""
from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <errno.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include "steps.h"
static int ended_child(void) { int child = fork(); if (!child) _exit(0); return child; }
int main(void) {
    MPI_Init(0, 0);
    int group = getpgrp(), leads_session = getsid(0) == getpid(), child;
    hold();
    printf("%d%d%d", group == getpid() && getpgrp() == group, getpgid(0) == getpid(), leads_session == (getsid(0) == getpid()));
    errno = 0, getpriority(PRIO_PGRP, group), printf("%d", !errno);
    printf("%d%d", !killpg(group, 0), !kill(-getpid(), 0));
    child = ended_child(), printf("%d", getpgid(child) == group), printf("%d", waitpid(-group, 0, 0) == child);
    ended_child(), printf("%d\n", !waitid(P_PGID, group, &(siginfo_t){0}, WEXITED));
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, found = build(folder, folder / "model.c", f"-I{HERE}"), []
    for every in "1h", "300ms":
        (hold := fresh(folder, every) / "hold").touch()
        job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", every, program)
        job.until("it holds", lambda job=job, every=every: "holding" in job.stdout and (every == "1h" or len(job.events("saved")) > 1))
        job.kill_rank(0)
        hold.unlink()
        found.append((job.wait(), job.stdout.split()[-1]))
    return found == [(0, "1" * 9)] * 2, f"the codes, and which calls knew the group: {found}"


main(test)
