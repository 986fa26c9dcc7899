#!/usr/bin/env python3
# Bug O154.
"""A rank that makes no call is saved, restored and moved amid its computation, and its replay gets a signal that came later on."""
import signal
import sys

from harness import Job, Pool, build, fresh, main


def test(folder):
    program, pool = build(folder, "long-computation.c", "-O2", "-mavx2", "-fopenmp", "-lm"), Pool(folder, 4, 1)
    job = Job(fresh(folder, "job"), "--checkpoint-every", "1s", "-n", 1, program, *sys.argv[1:], pool=pool)

    def is_saved():
        known = len(job.events("saved"))
        return job.until("a checkpoint amid the computation", lambda: len(job.events("saved")) > known + 1, 90)

    job.until("the first round", lambda: job.stdout)
    is_saved()
    job.kill_rank(0)
    pool.move(job, 0)
    is_saved()
    job.process.send_signal(signal.SIGUSR1)
    job.until("the second round", lambda: "round 2" in job.stdout)
    job.kill_rank(0)
    job.until("the replay", lambda: job.events("caught_up", "saved", epoch=job.where(0)["epoch"]))
    job.process.send_signal(signal.SIGUSR1)
    holds = job.wait() == 0 and job.stdout == "round 1\n0 flaws\nround 2\n0 flaws\n"
    return holds, f"code {job.process.poll()}, with {job.stdout!r}: {job.last_words()}"


main(test)
