#!/usr/bin/env python3
# Bug W2.
"""A replay that sends, prints or writes something else halts the job, also if the receiver has since moved or been replaced."""
import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CannotRun, Job, Pool, build, fresh, is_descendant, main


def is_noticed(cwd, pool, program, ranks, how):
    (cwd / "send").touch()
    job = Job(cwd, "-n", ranks, "--checkpoint-every", "600s", program, how, pool=pool)
    job.until("the value is out", lambda: "sent" in job.stdout)
    if how == "send":
        first = job.where(0)["machine"]
        pool.move(job, 1)
        job.until("the sender has moved too", lambda: job.where(0)["machine"] != first)
    else:
        job.attach(pool)
    if not is_descendant(pid := job.where(0)["pid"]):
        raise CannotRun("rank 0 has gone")
    os.kill(pid, signal.SIGKILL)
    job.until("the replay", lambda: job.process.poll() is not None or job.events("caught_up", rank=0))
    (cwd / "stop").touch()
    code = job.wait()
    pool.ask("cancel", job.until_event("accepted")["job"])
    return code == 69 and "rank 0 is not deterministic" in job.stderr


def test(folder):
    program, pool = build(folder, "unrepeatable.c"), Pool(folder, machines=4, slots=2)
    trials = [(1, "print"), (1, "write"), (2, "send")]
    unseen = [how for ranks, how in trials if not is_noticed(fresh(folder, how), pool, program, ranks, how)]
    return not unseen, f"unnoticed: {unseen}"


main(test)
