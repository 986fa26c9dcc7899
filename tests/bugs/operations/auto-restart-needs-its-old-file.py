#!/usr/bin/env -S python3 -B
# Bug O184.
"""The same build of `holdfast` is installed again while a job runs under --auto-restart. The job must still restart by itself.
With --control the file stays."""
import os
import shutil
import signal

from desk import CONTROL, HOLDFAST, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    for (int ends = 0; !ends; usleep(20000)) {
        unsigned long value, sum;
        __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank) close(creat("drawn", 0600));
        ends = !access("end", F_OK), MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    say("done");
}
'''


def scenario(desk):
    pool = desk.found(3)
    own = shutil.copytree(HOLDFAST.parents[1], desk.root / "home/holdfast", symlinks=True) / "bin/holdfast"
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "6s", "--archive", desk.root / "archive", "--auto-restart",
                     desk.build("model", SOURCE), holdfast=own)
    job.until_archived()
    if not CONTROL:
        own.unlink(), shutil.copy(HOLDFAST, own)
    (desk.work / "go").touch()
    job.until("random numbers", (desk.work / "drawn").exists)
    os.kill(job.events("started")[0]["pid"], signal.SIGKILL)
    job.until("the job's failure", lambda: "goes back to its archive" in job.said(9))
    (desk.work / "end").touch()
    return job.wait() == 0 and job.text() == "done\n", f"code {job.code()}: {job.said(2)}"


main(scenario)
