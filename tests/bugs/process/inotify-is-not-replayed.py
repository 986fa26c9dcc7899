#!/usr/bin/env -S python3 -B
# Bug V62.
"""A replay must get the event that the first run has had from inotify, or else stop the job."""
from harness import Job, build, fresh, main

TEXT = r"""#include <mpi.h>
#include <stdio.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int c, char **v) {
    char event[256];
    MPI_Init(&c, &v);
    int watch = inotify_init1(IN_NONBLOCK);
    inotify_add_watch(watch, v[1], IN_CREATE), mkdir("out/new", 0755);
    int has_event = read(watch, event, sizeof event) > 0;
    puts("holding"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    printf("%d\n", has_event);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    job = Job(cwd := fresh(folder, "job"), "-n", 1, build(folder, folder / "model.c"), fresh(cwd, "out"))
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0), (cwd / "go").touch()
    found = job.wait(), job.stdout.split()[-1]
    is_stopped = found == (1, "holding") and "cannot replay, since it watches" in job.stderr
    return found == (0, "1") or is_stopped, f"it gave {found}"


main(test)
