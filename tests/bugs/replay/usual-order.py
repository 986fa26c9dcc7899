#!/usr/bin/env python3
# Bug R1.
"""A machine's ranks die together, while survivors depend on waits and choices that ended as usual and that nobody has counted.

`usual-order.py RUNS SEED [ENDING...]` draws so many runs instead, with lost machines, moves, checkpoints and second kills.
"""
import random
import sys
import time

sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for

ENDINGS = ["waitany", "wildcard", "test", "synchronous", "waitsome", "testany", "wait"]
SYNCING = ["--sync-determinants"]


def strike(pool, job, size, machine, is_lost=False):
    ranks = [rank for rank in range(size) if job.place(rank)["machine"] == machine]
    before = len(job.events("restored"))
    if is_lost:
        pool.destroy(machine)
        pool.add()
    elif sum(map(job.kill_rank, ranks)) == 0 and job.running():
        raise CannotRun("a kill did not land")
    wait_for("the restores", lambda: len(job.events("restored")) >= before + len(ranks) or not job.running())


def attempt(pool, size, words, delay=0.0, is_lost=False, is_twice=False):
    job = pool.run("-n", size, *words)
    wait_for("some steps", lambda: len(job.stdout().split()) > 2 and all(map(job.place, range(size))) or not job.running())
    time.sleep(delay)
    for _ in range(1 + is_twice):
        if job.running():
            strike(pool, job, size, job.place(size - 1 if "usual" in str(words) else 0)["machine"], is_lost)
    lines = len(job.stdout().split())
    wait_for("more steps", lambda: len(job.stdout().split()) > lines + 3 and job.events("caught_up") or not job.running())
    if is_lost:
        wait_for("a move", lambda: job.events("moved") or job.events("restored", machine=pool.alive[-1]) or not job.running())
    (job.folder / "enough").touch()
    code, lines = job.wait(60), job.stdout().split()
    if code != 0 or lines != [str(line + 1) for line in range(len(lines))]:
        return f"{words}: exit code {code}, {job.complaint()}"


def drawn(runs, seed, *endings):
    draw, slots = random.Random(int(seed)), [3, 1, 2][int(seed) % 3]
    with Pool(4, slots, "--log-budget", "256M", "--cores", 1) as pool:
        program, other = pool.compile("usual-order.c"), pool.compile("killed-together.c")
        for _ in range(int(runs)):
            ending, fault = draw.choice(endings or [*ENDINGS, "future"]), draw.choice(["once", "once", "twice", "lost"])
            words = ["--checkpoint-every", draw.choice(["1s", "600s"]), *draw.choice([[], SYNCING])]
            words += [other, draw.choice(["large", "synchronous"]), 30] if ending == "future" else [program, ending]
            pool.settle()
            problem = attempt(pool, 4 * slots, words, draw.uniform(0, 1.5), fault == "lost", fault == "twice")
            print(fault, *words, problem or "right", flush=True)
            yield problem


def fixed():
    with Pool(3, 2, "--log-budget", "256M", "--cores", 1) as pool:
        program = pool.compile("usual-order.c")
        for ending, mode in zip(ENDINGS, [SYNCING, [], [], SYNCING], strict=False):
            yield attempt(pool, 6, ["--checkpoint-every", "600s", *mode, program, ending])


def test():
    problems = list(filter(None, drawn(*sys.argv[1:]) if sys.argv[1:] else fixed()))
    return not problems, problems[0] if problems else "every replay saw the order that the survivors depend on"


main(test)
