#!/usr/bin/env python3
# Bug L431.
"""A rank with an open file is stopped amid its replay, as by a child's guard. The launcher must not wait for its last writes."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    FILE *log = fopen("log", "w");
    fputs("begun\n", log), fflush(log);
    FILE *child = popen("echo 1 >> runs; echo started; sleep 60", "r");
    fgetc(child), puts("started"), fflush(stdout);
    pclose(child);
    return MPI_Finalize();
}
"""


def test(folder):
    (source := folder / "parent.c").write_text(SOURCE)
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, "--checkpoint-every", "600s", build(folder, source))
    job.until("the child runs", lambda: "started" in job.stdout)
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    if job.wait() != 1 or "must run a child process again" not in job.stderr:
        raise CannotRun(f"no guard has stopped the job: {job.last_words()}")
    return "last writes" not in job.stderr, f"the launcher {'has' if 'last writes' in job.stderr else 'has not'} waited in vain"


main(test)
