#!/usr/bin/env python3
# Bug M24.
"""A set is due while a rank writes to a filter. `restart` must give that all of its input once, and sets must go on after it."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void hold(char *name) {
    for (int waits = 1; waits;) usleep(20000), waits = access(name, F_OK) == 0, MPI_Allreduce(MPI_IN_PLACE, &waits, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
}
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hold("before");
    FILE *filter = rank == 1 ? popen("cat >> result", "w") : NULL;
    if (filter) fputs("1", filter), fflush(filter);
    hold("amid");
    if (filter) fputs("2", filter), pclose(filter);
    hold("after");
    return MPI_Finalize();
}
"""


def restarted(folder, program, closes):
    cwd, archive, holds = fresh(folder, f"run{closes}"), folder / f"archive{closes}", ["before", "amid", "after"]
    for name in holds + ["result"]:
        (cwd / name).touch()
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "500ms", program)
    job.until_event("archived")
    (cwd / "before").unlink()
    job.until("the filter runs", (cwd / "result").read_text)
    sets, deadline = len(job.events("archived")), time.monotonic() + 2.5
    job.until("two more sets, or their time", lambda: len(job.events("archived")) >= sets + 2 or time.monotonic() > deadline)
    if closes:
        (cwd / "amid").unlink()
        job.until("sets go on", lambda: len(job.events("archived")) >= sets + 2, 25)
    stop(job.process)
    for name in holds:
        (cwd / name).unlink(missing_ok=True)
    code = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, timeout=60).returncode
    return code, (cwd / "result").read_text()


def test(folder):
    (source := folder / "filter.c").write_text(SOURCE)
    program = build(folder, source)
    found = [restarted(folder, program, closes) for closes in (False, True)]
    return found == [(0, "12")] * 2, f"the codes and files are {found}"


main(test)
