#!/usr/bin/env python3
# Bug S2.
"""A job is paused while machines go one at a time, each replaced at once. No rank may lose all its copies for that.

It is below its --min-machines. With the argument `stranded`, it waits after a power cut for three machines that are slow
to boot. With `control`, it is suspended."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, need, note

STEPS = 600


def lose_in_turn(pool, names):
    for name in names:
        pool.destroy(name)
        need("the loss to be noticed", lambda: name not in [machine["name"] for machine in pool.machines()])
        pool.add()
        need("five seats", lambda: len(pool.seats()) == 5)
        time.sleep(8)
        note(f"{name} was destroyed and replaced 8 s ago:", pool.job())


def below_minimum(pool):
    pool.found(6)
    job = pool.run(6, STEPS, 10000, options=[*OFTEN, "--min-machines", "1" if "control" in sys.argv else "6"])
    job.await_saved(6)
    if "control" in sys.argv:
        pool.ask("suspend", "1")
    three, host = job.copysets()[0], job.places()[0][0]
    pool.destroy(next(name for name in reversed(pool.alive) if name not in three))
    need("the job to pause", lambda: pool.job()[0] != "running")
    time.sleep(5)
    lose_in_turn(pool, [host, *sorted(three - {host})])
    pool.add()
    pool.ask("resume", "1")
    return job, 6


def stranded(pool):
    pool.found(9, slots=1)
    job = pool.run(9, STEPS, 10000, options=OFTEN)
    job.await_saved(9)
    time.sleep(1.5)
    seats = set(pool.seats())
    late, *others = sorted(set(job.copysets().values()), key=lambda three: len(three & seats))
    if len(others) != 2 or any(late & three for three in others):
        raise Missed("the machines do not form three triples")
    pool.crash(*pool.alive)
    for name in set(pool.alive) - late:
        pool.start(name)
    need("the job to wait for copies", lambda: "away" in (pool.job()[1] or ""))
    time.sleep(8)
    busy = {machine["name"] for machine in pool.machines() if machine["ranks"] or machine["copies"]}
    lose_in_turn(pool, sorted(min(others, key=lambda three: len(three & busy))))
    for name in late:
        pool.start(name)
    return job, 9


def scenario(pool):
    job, ranks = (stranded if "stranded" in sys.argv else below_minimum)(pool)
    if job.wait(35) == 0 and job.text() == expected(ranks, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"three losses over 8 s apart, each replaced at once, left the job {pool.job()}"


main(scenario)
