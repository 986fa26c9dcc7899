#!/usr/bin/env python3
# Bug A141.
"""The ranks get SIGUSR1 again (P92), also if another launcher makes the automatic restart."""
import signal

from desk import PRELUDE, main, need, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got;
static void count(int number) { got++; }
static void model(char **argv) {
    signal(SIGUSR1, count), await("go");
    for (;; usleep(20000)) {
        unsigned long value, sum;
        __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank && got) put("signalled", got);
    }
}
'''


def scenario(desk):
    pool, signalled = desk.found(4), desk.work / "signalled"
    job = desk.start("run", pool, "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.send(signal.SIGUSR1)
    need("the signal", signalled.exists)
    need("its record", lambda: any(it.stat().st_size for it in desk.work.glob(".holdfast-*/signals")))
    job.stop(signal.SIGTERM)
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    job = desk.start("attach", pool)
    job.until("the restart", lambda: "restarting from" in job.said(99))
    return within(40, signalled.exists), f"signalled again: {signalled.exists()}; {job.said(2)}"


main(scenario)
