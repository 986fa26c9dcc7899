#!/usr/bin/env -S python3 -B
# Bug V100.
"""A script's `flock` must last for as long as the script or its program has the file open, and no longer."""
import subprocess
import sys

from harness import Job, Pool, build, fresh, main

PROGRAM = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *stage) {
    puts(stage), fflush(stdout);
    while (access(stage, F_OK)) usleep(5000);
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv), await("open"), close(9), MPI_Barrier(MPI_COMM_WORLD), await("closed");
    return MPI_Finalize();
}
"""
# The ranks, the script's end, whether the launcher is replaced, and whether the lock is free once the program has closed it.
CASES = [(1, "flock 9; exec", False, True), (2, "flock -s 9; exec", False, True), (1, "flock 9\n", False, False),
         (1, "flock 9; exec", True, True), (1, "flock 9; until test -e closed; do sleep 0.1; done & exec", False, False)]
if sys.argv[1:] == ["waiting"]:
    CASES = [(1, "flock 9\n", True, False)]


def is_free(job, stage):
    job.until(stage, lambda: stage in job.stdout)
    found = subprocess.run(["flock", "-n", job.cwd / "lock", "true"], check=False).returncode == 0
    (job.cwd / stage).touch()
    return found


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    program, wrong = build(folder, folder / "model.c"), []
    for index, (ranks, end, attaches, frees) in enumerate(CASES):
        cwd, pool = fresh(folder, f"job{index}"), Pool(folder, 3, 1) if attaches else None
        (cwd / "run.sh").write_text(f"exec 9> lock; {end} {program}\ntrue\n")
        job = Job(cwd, "-n", ranks, "sh", "run.sh", pool=pool)
        if attaches:
            job.until("it runs", lambda job=job: "open" in job.stdout), job.process.kill(), job.attach(pool)
        # A script that waits is lost with its launcher, before its last line.
        code = int(attaches and not end.endswith("exec"))
        if (found := (is_free(job, "open"), is_free(job, "closed"), job.wait())) != (False, frees, code):
            wrong.append(f"case {index} gave {found}: {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each lock lasted as under MPICH"


main(test)
