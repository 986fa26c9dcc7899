#!/usr/bin/env python3
# Bug R1.
# Needs idle cores, since clocks tick only in a job that makes dozens of exchanges a second.
"""Ranks die while survivors depend on default clock readings that nobody has counted.

`ticking-clocks.py RUNS SEED` draws so many runs instead, with more faults each, checkpoints, and ranks that share cores.
"""
import random
import sys
import time

sys.dont_write_bytecode = True
from harness import Pool, main, wait_for


def lines(job):
    return [line.split() for line in job.stdout().split("\n")[:-1]]


def goes_on(job):
    before = len(lines(job))
    wait_for("more steps", lambda: len(lines(job)) > before + 2 or not job.running())


def strike(pool, job, size, rank, fault):
    machine, before = job.place(rank)["machine"], len(job.events("restored"))
    if fault == "lost":
        pool.settle()
        pool.destroy(machine)
        pool.add()
    elif not sum(job.kill_rank(it) for it in range(size) if it == rank or fault == "all" and job.place(it)["machine"] == machine):
        return
    wait_for("a restore", lambda: len(job.events("restored")) > before or not job.running())


def attempt(pool, program, size, every, faults):
    job = pool.run("-n", size, "--sync-determinants", "--checkpoint-every", every, program)
    wait_for("ticks", lambda: any(float(line[1]) >= 0.01 for line in lines(job)) or not job.running())
    for rank, fault, delay in faults:
        if delay is not None:
            goes_on(job)
            time.sleep(delay)
        if job.running():
            strike(pool, job, size, rank, fault)
    goes_on(job)
    (job.folder / "enough").touch()
    code, printed = job.wait(120), lines(job)
    if code != 0 or [line[0] for line in printed] != [str(at + 1) for at in range(len(printed))]:
        return f"{faults}: exit code {code}, {job.complaint()}"
    notices = [it["message"] for it in job.events("warning") if "ticks" in it["message"]]
    if len(notices) != 1 or not all(f" {float(it) * 1000:g} ms" in notices[0] for it in printed[-1][1:3]):
        return f"the job has said {notices}, and the program has been told {printed[-1][1:3]}"


def drawn(runs, seed):
    draw, slots = random.Random(int(seed)), 1 + int(seed) % 2
    with Pool(4, slots, "--log-budget", "256M", "--cores", 1) as pool:
        program, size = pool.compile("ticking-clocks.c"), 4 * slots
        for _ in range(int(runs)):
            kinds = draw.sample(["one", "one", "all", "all", "lost"], 4)
            faults = [(draw.randrange(size), kind, draw.choice([None, draw.random(), draw.random()])) for kind in kinds]
            pool.settle()
            problem = attempt(pool, program, size, draw.choice(["1s", "600s"]), faults)
            print(faults, problem or "right", flush=True)
            yield problem


def fixed():
    with Pool(3, 1, "--log-budget", "256M", "--cores", 1) as pool:
        yield attempt(pool, pool.compile("ticking-clocks.c"), 3, "600s", [(1, "one", 0), (0, "one", 0), (2, "one", 0)])


def test():
    problems = list(filter(None, drawn(*sys.argv[1:]) if sys.argv[1:] else fixed()))
    return not problems, problems[0] if problems else "every replay read the times that the survivors depend on"


main(test)
