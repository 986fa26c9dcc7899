#!/usr/bin/env python3
# Bug R1.
"""Two ranks are killed together, again and again, while a survivor's message from their future waits for them.

They share a machine, or have one each and so direct connections. The program checks every match.
"""
import sys
sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for

KILLS = 2


def attempt(pool, ranks, *words):
    job = pool.run("-n", ranks, "--checkpoint-every", "600s", pool.compile("killed-together.c"), *words)
    for kills in range(1, KILLS + 1):
        printed = job.stdout()
        wait_for("a round", lambda: job.stdout() not in (printed, "1\n") or not job.running())
        if job.running() and not all([job.kill_rank(0), job.kill_rank(1)]):
            raise CannotRun("a kill did not land")
        wait_for("the replays", lambda: len(job.events("caught_up")) >= 2 * kills or not job.running())
    (job.folder / "enough").touch()
    code, lines = job.wait(60), job.stdout().split()
    if code != 0 or lines != [str(round + 1) for round in range(len(lines))]:
        return f"{words[0]}: exit code {code}, {job.complaint()}"


def test():
    with Pool(3, 2, "--log-budget", "256M") as pool:
        problem = attempt(pool, 4, "synchronous", 300)
    with Pool(3, 1, "--log-budget", "256M", "--cores", 1) as pool:
        problem = problem or attempt(pool, 3, "large", 400)
    return not problem, problem or "every wildcard matched as it first did"


main(test)
