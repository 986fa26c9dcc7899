#!/usr/bin/env -S python3 -B
# Bug V62.
"""A watch must tell of the rank's own write as soon as that returns, or else the job must stop."""
from harness import Job, Pool, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/inotify.h>
#include <unistd.h>
int main(void) {
    char event[256];
    MPI_Init(0, 0);
    int watch = inotify_init1(IN_NONBLOCK), file = creat("log", 0644);
    if (inotify_add_watch(watch, ".", IN_MODIFY) < 0) puts("refused");
    else puts(write(file, "x", 1) == 1 && read(watch, event, sizeof event) > 0 ? "told" : "deaf");
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, here, apart = build(folder, folder / "model.c"), fresh(folder, "here"), fresh(folder, "apart")
    pool = Pool(folder, 1, 1, setup=lambda _: f"mount -t tmpfs own {apart}")
    jobs = Job(here, "-n", 1, program), Job(apart, "-n", 1, program, pool=pool)
    found = [(job.wait(), job.stdout, "has missed an event" in job.stderr) for job in jobs]
    return found == [(0, "told\n", False), (1, "", True)], f"beside the launcher and elsewhere it gave {found}"


main(test)
