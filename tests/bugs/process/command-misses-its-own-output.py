#!/usr/bin/env -S python3 -B
# Bug V102.
"""A command must find what it has printed in the file that is its rank's stdout."""
from harness import Job, build, fresh, main

PROGRAM = r"""#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    return !freopen("log", "w", stdout) || system("echo result; cp log kept") || MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, folder / "model.c"))
    found = job.wait(), (job.cwd / "kept").read_text()
    return found == (0, "result\n"), f"it gave {found}"


main(test)
