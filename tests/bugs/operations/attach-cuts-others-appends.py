#!/usr/bin/env python3
# Bug A1.
"""A rank appends to a log that another program appends to as well. The launcher is killed, the other program adds lines and
syncs them, and `attach` takes over. Those lines must stay (P11, P40).

--control ends the launcher with SIGTERM.
"""
import os
import signal
import time

from desk import BEGAN, CONTROL, PRELUDE, Missed, main, need, note

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    FILE *log = rank ? NULL : fopen("results.log", "a");
    for (int step = 0, more = 1; more; step++, MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD))
        if (!rank) fprintf(log, "step %d\n", step), fflush(log), usleep(1000), more = step % 500 || access("end", F_OK);
}
'''
# Most kills fall between two calls.
REFUSALS_MAX = 5


def accepted(desk, pool, job):
    """After a kill amid the very call that appends, nothing shows whose bytes those are. That alone may take --force."""
    need("the launcher", lambda: job.events("accepted") or job.code() is not None)
    if job.code() == 1 and "was writing" in job.said() and "results.log" in job.said():
        if sum("was writing" in it.said() and it.code() == 1 for it in desk.launchers) > REFUSALS_MAX:
            return job
        note(job.said())
        return accepted(desk, pool, desk.start("attach", "--force", pool))
    return job


def scenario(desk):
    pool, log, theirs = desk.found(), desk.work / "results.log", []
    log.touch()
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    for turn in range(20):
        job = accepted(desk, pool, job)
        lost = [line for line in theirs if line not in log.read_text()]
        if lost or job.code() is not None or time.time() > BEGAN + 120:
            break
        size = log.stat().st_size
        job.until("more lines", lambda size=size: log.stat().st_size > size + 200)
        job.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
        with open(log, "a") as file:
            for number in range(100):
                theirs.append(f"another program's result {turn}.{number}\n")
                file.write(theirs[-1])
            file.flush()
            os.fsync(file.fileno())
        job = desk.start("attach", pool)
    job = accepted(desk, pool, job)
    (desk.work / "end").touch()
    if job.wait() is None or not theirs:
        raise Missed(f"the job gave {job.code()}: {job.said()}")
    note(job.said(9))
    everything = b"".join(it.read_bytes() for it in desk.work.rglob("*") if it.is_file())
    lost = [line for line in theirs if line.encode() not in everything]
    own = [line for line in log.read_text().splitlines() if line.startswith("step")]
    is_whole = job.code() == 0 and own == [f"step {step}" for step in range(len(own))]
    return is_whole and not lost, f"code {job.code()}; after {len(theirs) // 100} attaches, {len(lost)} of the other program's {len(theirs)} lines are gone"


main(scenario)
