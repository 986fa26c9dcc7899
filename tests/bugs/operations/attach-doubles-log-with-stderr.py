#!/usr/bin/env python3
# Bug A11.
"""After `run >> log 2>&1`, kills, and `attach >> log 2>&1`, the log must have each line of both streams once."""
import random
import signal
import time

from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int step = 0; step % 100 || access("end", F_OK); step++)
        printf("energy %d\n", step), fflush(stdout), fprintf(stderr, "error %d\n", step), usleep(1000);
}
'''


def scenario(desk):
    pool, log = desk.found(), desk.root / "log"
    job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE), log=log)
    for _ in range(25):
        job.until("its start", lambda job=job: job.events("accepted"))
        size = log.stat().st_size
        job.until("more output", lambda size=size: log.stat().st_size > size + 1000)
        time.sleep(random.uniform(0, 0.1))
        job.stop(signal.SIGKILL)
        job = desk.start("attach", pool, log=log)
    (desk.work / "end").touch()
    if job.wait() != 0:
        raise Missed(job.said())
    steps = [[int(it.split()[1]) for it in job.text().splitlines() if it.startswith(word)] for word in ("energy", "error")]
    return steps == [list(range(steps[0][-1] + 1))] * 2, f"{[len(it) for it in steps]} lines for {steps[0][-1] + 1} steps"


main(scenario)
