#!/usr/bin/env -S python3 -B
# Bug V101.
"""A script that a rank has written and closed must start, while other ranks run commands."""
from harness import Job, build, fresh, main

PROGRAM = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, failed = 0;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (rank && access("done", F_OK)) failed += system("true");
    for (int step = 0; !rank && step < 100; step++) {
        int file = creat("step.sh", 0755);
        dprintf(file, "#!/bin/sh\n"), close(file);
        failed += pclose(popen("./step.sh", "r")) != 0;
    }
    if (!rank) close(creat("done", 0644)), printf("%d failed\n", failed);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    job = Job(fresh(folder, "job"), "-n", 4, build(folder, folder / "model.c"))
    return (job.wait(400), job.stdout) == (0, "0 failed\n"), f"code {job.wait(0)}: {job.stdout.strip()}"


main(test)
