#!/usr/bin/env -S python3 -B
# Bug I165.
"""What a library's constructor appends is there once, after a kill before `MPI_Init` and another after a checkpoint."""
import sys
from subprocess import run

import other_glibc
from harness import HERE, Job, build, fresh, main

LIBRARY = rb"""#include <stdio.h>
FILE *history;
__attribute__((constructor)) static void begin(void) { fputs("begun\n", history = fopen("history", "a")), fflush(history); }
"""
PROGRAM = r"""#include "steps.h"
extern FILE *history;
int main(void) {
    int threads = 0;
    puts("loaded"), fflush(stdout);
    while (access("hold", F_OK)) usleep(20000);
    MPI_Init(0, 0), hold();
#pragma omp parallel num_threads(3) reduction(+ : threads)
    threads++;
    fprintf(history, "%d threads\n", threads);
    return MPI_Finalize();
}
"""


def outcome(cwd, program):
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", program)
    job.until("it is loaded", lambda: "loaded" in job.stdout)
    job.kill_rank(0)
    (cwd / "hold").touch()
    job.until("a checkpoint", lambda: "holding" in job.stdout and job.events("saved"))
    job.kill_rank(0)
    (cwd / "hold").unlink()
    return job.wait(), (cwd / "history").read_text()


def test(folder):
    run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "libhistory.so"], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    found = [outcome(fresh(folder, name), build(folder, folder / "model.c", f"-I{HERE}", "-fopenmp", "-lgomp", folder / "libhistory.so", *flags))
             for name, flags in (("own", []), ("other", other_glibc.before_2_30() if sys.argv[1:] else other_glibc.since_2_41()))]
    return found == [(0, "begun\n3 threads\n")] * 2, f"the codes and the logs, on two glibcs: {found}"


main(test)
