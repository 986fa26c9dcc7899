#!/usr/bin/env python3
# Bug R1.
"""Ranks that pass small messages inline are killed, alone and together, before any checkpoint and among frequent ones."""
import sys

sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for


def kill_and_await_replay(job, victims):
    printed, replays = job.stdout(), len(job.events("caught_up")) + len(victims)
    wait_for("a round", lambda: job.stdout() != printed or not job.running())
    if job.running() and not all(job.kill_rank(rank) for rank in victims):
        raise CannotRun("a kill did not land")
    wait_for("the replays", lambda: len(job.events("caught_up")) >= replays or not job.running())


def attempt(pool, interval):
    job = pool.run("-n", 4, "--checkpoint-every", interval, pool.compile("killed-amid-small-messages.c"))
    for victims in ([0], [3], [0, 1], [2, 3]):
        kill_and_await_replay(job, victims)
    (job.folder / "enough").touch()
    code, lines = job.wait(60), job.stdout().split()
    if code != 0 or lines != [str(at + 1) for at in range(len(lines))]:
        return f"every {interval}: exit code {code}, {job.complaint()}"
    return None


def test():
    with Pool(3, 2, "--log-budget", "256M") as pool:
        problem = attempt(pool, "600s") or attempt(pool, "200ms")
    return not problem, problem or "every byte came as it was sent"


main(test)
