#!/usr/bin/env python3
# Bug A105.
"""Each rank gets the launcher's SIGUSR1 once, even if it is lost just then (P92), also if `attach` takes over before it is back.
--control keeps the first launcher."""
import signal

from desk import CONTROL, PRELUDE, Missed, main, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got;
static void count(int number) { got++; }
static void model(char **argv) {
    signal(SIGUSR1, count);
    await("go");
    say("ready");
    await("end");
    for (int round = 0, all = 0; round < 300 && !all; round++)
        usleep(100000), all = got, MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    printf("rank %d got %d\n", rank, got);
}
'''


def scenario(desk):
    pool = desk.found(3)
    (desk.work / "go").touch()
    job = desk.start("run", pool, "-n", 6, "--min-machines", 3, desk.build("model", SOURCE))
    job.until_printed("ready")
    desk.crash("m2")
    job.until("the pause", lambda: "machines are alive" in job.said(99))
    job.send(signal.SIGUSR1)
    within(20, lambda: any(it.stat().st_size for it in desk.work.glob(".holdfast-*/signals")))
    if not CONTROL:
        first, job = job, desk.start("attach", pool)
        first.wait()
    desk.agent("m2")
    job.until("the restore", lambda: "caught up" in job.said(99))
    (desk.work / "end").touch()
    if job.wait(120) != 0:
        raise Missed(f"code {job.code()}: {job.said()}")
    return job.text().count("got 1") == 6, f"code 0, {sorted(job.text().splitlines())}"


main(scenario)
