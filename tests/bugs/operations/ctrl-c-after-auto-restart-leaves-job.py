#!/usr/bin/env python3
# Bug A23.
"""Ctrl-C on `run` must cancel, with 130 (P42, P118), also after an automatic restart. --control loses no machine.
With "between", it comes as one launcher becomes the next."""
import sys
import time

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (;; usleep(20000)) {
        unsigned long v, sum;
        __asm__ volatile("rdrand %0" : "=r"(v));
        MPI_Allreduce(&v, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        printf("%lx\n", v), fflush(stdout);
    }
}
'''


def scenario(desk):
    pool = desk.found(4)
    job = desk.start("run", pool, "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE))
    job.until_archived()
    if not CONTROL:
        time.sleep(0.7)
        desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
        if "between" in sys.argv:
            end = time.time() + 25
            while "as --auto-restart allows" not in job.said(999) and time.time() < end:
                pass
        else:
            job.until("the restart", lambda: "restarting from" in job.said(99), 25)
            time.sleep(2)
    job.stop()
    return job.code() == 130, f"code {job.code()}; {len(job.events('archived'))} archived events; {job.said(2)}; {desk.ask('jobs', pool).stdout!r}"


main(scenario)
