#!/usr/bin/env -S python3 -B
# Bug O181. Expected to fail.
"""The pool loses power just as --auto-restart has ended a job, and is back some seconds later. The job must go on by itself.

strace slows the launcher down there, as a long check of the set would.
With --control the blackout comes once the restarted job runs."""
import os
import signal
import subprocess

from desk import CONTROL, PRELUDE, Missed, main, need

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    for (int ends = 0; !ends; usleep(20000)) {
        unsigned long value = 0, sum;
        int draws = !access("draw", F_OK);
        if (draws) __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank && draws) close(creat("drawn", 0600));
        ends = !access("end", F_OK), MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    say("done");
}
'''


def scenario(desk):
    pool = desk.found(3)
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "6s", "--archive", desk.root / "archive", "--auto-restart",
                     desk.build("model", SOURCE))
    job.until_archived()
    desk.agents["strace"] = subprocess.Popen(
        ["strace", "-qq", "-o/dev/null", "-P/proc/self/exe", "-einject=readlink:delay_enter=1s:when=1", f"-p{job.process.pid}"],
        stderr=subprocess.DEVNULL)
    (desk.work / "draw").touch(), (desk.work / "go").touch()
    job.until("random numbers", (desk.work / "drawn").exists)
    os.kill(job.events("started")[0]["pid"], signal.SIGKILL)
    job.until("the job's failure", lambda: "goes back to its archive" in job.said())
    (desk.work / "draw").unlink()
    if CONTROL:
        job.until("the restarted job", lambda: len(job.events("accepted")) == 2)
    elif "restarting from" in job.said():
        raise Missed("the restart had begun")
    desk.crash(*desk.ports)
    job.wait(5)
    for name in desk.ports:
        desk.agent(name)
    need("the pool", lambda: desk.status().get("majority"))
    (desk.work / "end").touch()
    return job.wait() == 0 and job.text() == "done\n", f"code {job.code()}: {job.said(2)}"


main(scenario)
