#!/usr/bin/env -S python3 -B
# Bug M473.
"""The job's directory is moved amid a command that needs no supervisor, or has outlived its launcher. No rank may go on with the old path.

The test moves it, since the command could only where it has no mount namespace."""
import re
from pathlib import Path

from harness import Job, Pool, build, fresh, main

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(0, 0);
    if (!system(words[1])) puts(getcwd(0, 0));
    return MPI_Finalize();
}
"""
COMMAND = "touch begun; until [ -e go ]; do sleep 0.05; done"


def take_over(job, pool):
    job.attach(pool)
    job.until("the launcher waits for the command's lock", lambda: re.search(f"-> .* {job.process.pid} ", Path("/proc/locks").read_text()))


def test(folder):
    (source := folder / "moves.c").write_text(SOURCE)
    program, pool, wrong = build(folder, source), Pool(folder, machines=3, slots=1), {}
    for name, options in {"unsupervised": ["--tmp", "shared", "--allow-ipc"], "inherited": []}.items():
        cwd = fresh(fresh(folder, name), "run")
        job = Job(cwd, "-n", 1, *options, program, COMMAND, pool=pool)
        job.until("the command runs", (cwd / "begun").exists)
        if name == "inherited":
            take_over(job, pool)
        (cwd.rename(cwd.with_name("ran")) / "go").touch()
        if job.wait() != 1 or "may not move" not in job.stderr or job.stdout:
            wrong[name] = (job.process.returncode, job.stdout, job.stderr)
    return not wrong, str(wrong or job.last_words())


main(test)
