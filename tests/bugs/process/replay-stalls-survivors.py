#!/usr/bin/env -S python3 -B
# Bug V22. Expected to fail.
"""Ranks that talk only to each other must go on making files while a rank with an open log replays."""
import time

from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include "unrecorded.h"
int main(int argc, char **argv) {
    int rank, goes_on = 1;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        creat("log", 0644);
        while (exists("stall")) usleep(10000);
        close(creat("begun", 0644));
        while (access("end", F_OK)) usleep(10000);
    }
    for (; rank && goes_on; usleep(10000)) {
        if (rank == 1) goes_on = access("end", F_OK), MPI_Ssend(&goes_on, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
        else MPI_Recv(&goes_on, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), close(creat("step", 0644));
    }
    return MPI_Finalize();
}
"""


def test(folder):
    (source := folder / "groups.c").write_text(SOURCE)
    job = Job(cwd := fresh(folder, "job"), "-n", 3, "--checkpoint-every", "1h", build(folder, source, f"-I{HERE}/../../programs"))
    job.until("rank 0 has its log", (cwd / "begun").exists)
    (cwd / "stall").touch(), job.kill_rank(0), time.sleep(0.5)
    (cwd / "step").unlink(missing_ok=True), time.sleep(3)
    has_gone_on = (cwd / "step").exists()
    (cwd / "stall").unlink(), (cwd / "end").touch()
    return job.wait() == 0 and has_gone_on, f"code {job.wait(0)}; a file was made amid the replay: {has_gone_on}"


main(test)
