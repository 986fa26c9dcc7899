#!/usr/bin/env -S python3 -B
# Bug L112.
"""The ends of a static child's own children make none of its calls on names fail, before a restore or after."""
import sys
from subprocess import run

from harness import Job, build, fresh, main

CHILD = r"""#include <signal.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
static void collect(int number) { while (waitpid(-1, 0, WNOHANG) > 0); }
int main() {
    int has_failed = 0;
    sigaction(SIGCHLD, &(struct sigaction){.sa_handler = collect}, 0);
#ifdef ALARMS
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = collect}, 0), ualarm(500, 500);
#endif
    for (int i = 0; i < 3000; i++) {
        if (i % 4 == 0 && !fork()) _exit(0);
        has_failed |= access("/etc/passwd", F_OK) || chmod(".", 0700);
    }
    return has_failed;
}
"""
RANK = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(0, 0);
    while (access("go", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    printf("%d\n", pclose(popen(argv[1], "r")));
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "child.c").write_text(CHILD), (folder / "rank.c").write_text(RANK)
    run(["cc", "-static", *sys.argv[1:], "-o", folder / "child", folder / "child.c"], check=True)
    program, found = build(folder, folder / "rank.c"), []
    for is_restored in (False, True):
        job = Job(fresh(folder, str(is_restored)), "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", program, folder / "child")
        if is_restored:
            job.until_event("saved"), job.kill_rank(0), job.until_event("caught_up")
        (job.cwd / "go").touch()
        found.append((job.wait(), job.stdout))
    return found == [(0, "0\n")] * 2, f"the codes, and the child's status: {found}"


main(test)
