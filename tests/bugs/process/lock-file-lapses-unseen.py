#!/usr/bin/env -S python3 -B
# Bug M11.
"""A rank's lock on one file guards another. It lapses, and another program uses it for an update. `attach` must not lose that and end with 0.

An argument is the lock file's text. With a second, the same holds of `restart`."""
import fcntl
import os
import signal
import subprocess
import sys

from harness import Job, Pool, build, fresh, main, wait_for

SOURCE = """#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
int main() {
    MPI_Init(0, 0);
    char count;
    flock(open("lock", O_RDWR), LOCK_EX);
    int file = open("count", O_RDWR);
    if (read(file, &count, 1) != 1) return 1;
    count++, puts("holding"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return pwrite(file, &count, 1, 0) != 1 || MPI_Finalize();
}
"""


def test(folder):
    cwd, source, pool = fresh(folder, "run"), folder / "counts.c", Pool(folder, machines=3, slots=1)
    (count := cwd / "count").write_text("0"), (cwd / "lock").write_text("".join(sys.argv[1:2])), source.write_text(SOURCE)
    archiving = ["--checkpoint-every", "200ms", "--archive", folder / "archive", "--archive-every", "200ms"] if sys.argv[2:] else []
    job = Job(cwd, "-n", 1, *archiving, build(folder, source), pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    if archiving:
        before = len(job.events("archived"))
        job.until("a set has the lock", lambda: len(job.events("archived")) > before + 1)
    children = subprocess.check_output(["pgrep", "-P", str(job.process.pid)]).split()
    for pid in job.process.pid, *map(int, children):
        os.kill(pid, signal.SIGKILL)
    with open(cwd / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        count.write_text("1")
    (cwd / "go").touch()
    if archiving:
        wait_for("the job's end", lambda: pool.ask("cancel", 1).returncode == 0)
    attach = pool.ask("restart", folder / "archive") if archiving else pool.ask("attach")
    has_refused = attach.returncode == 1 and f"lock on {cwd}/lock has lapsed" in attach.stderr
    return has_refused or count.read_text() == "2", f"code {attach.returncode}, and the count is {count.read_text()}"


main(test)
