#!/usr/bin/env -S python3 -B
# Bug I206.
"""A restored rank names its process group, as `getpgrp` has just given it, to `posix_spawn`, a child and `F_SETOWN`."""
import sys

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
PROGRAM = r"""#include "steps.h"
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <sys/wait.h>
int main(void) {
    MPI_Init(0, 0), getpid(), hold();
    int group = getpgrp(), status, ends[2];
    posix_spawnattr_t how;
    posix_spawnattr_init(&how), posix_spawnattr_setflags(&how, POSIX_SPAWN_SETPGROUP), posix_spawnattr_setpgroup(&how, group);
    int spawned = posix_spawn(0, "/bin/true", 0, &how, (char *[]){"true", 0}, (char *[]){0});
    if (!spawned) wait(0);
    if (!fork()) _exit((getpgrp() != group) + 2 * !!setpgid(0, group));
    if (wait(&status) < 0 || pipe(ends)) return 1;
    printf("spawn %d, child %d, owner %d\n", spawned, status >> 8, fcntl(ends[0], F_SETOWN, -group));
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}"), fresh(folder, "run")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1h", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not CONTROL:
        job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(20), job.stdout.splitlines()[-1:]
    return found == (0, ["spawn 0, child 0, owner 0"]), f"the code and the last line: {found}"


main(test)
