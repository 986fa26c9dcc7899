#!/usr/bin/env python3
# Bug R3.
# Needs the whole disk, since it writes about 14 GB.
"""What a second thread prints just after a snapshot is counted into the checkpoint, and printed again by the next process."""
import sys
sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for

LINES, TRIES = 400, 4
RIGHT = "".join(f"{line}\n" for line in range(LINES))


def attempt(pool, program, fault, *words):
    job = pool.run("-n", 2, "--checkpoint-every", "1s", program, *words)
    wait_for("a checkpoint", lambda: job.events("saved", rank=0))
    if fault == "drain":
        victim = job.place(0)["machine"]
        pool.alive.remove(victim)
        pool.agents[victim].terminate()
        pool.add()
    elif fault == "kill":
        job.kill_rank(0)
    code, output = job.wait(40), job.stdout()
    if fault and not job.events("moved" if fault == "drain" else "restored", rank=0) and code == 0:
        raise CannotRun(f"the {fault} did not land")
    job.cancel()
    pool.settle()
    if code != 0:
        return f"exit code {code}, {job.complaint()[:120]}"
    if output != RIGHT:
        lines = output.split()
        return f"exit code 0, and {len(lines)} lines for {LINES}, {len(lines) - len(set(lines))} of them twice"


def test():
    seen = []
    with Pool(5, 1, "--log-budget", "256M") as pool:
        program = pool.compile("thread-prints-twice.c", "-pthread")
        for fault, *words in [None], ["drain", "main"]:
            if problem := attempt(pool, program, fault, *words):
                raise CannotRun(f"a control failed: {problem}")
        for fault in "drain", "kill":
            for count in range(1, TRIES + 1):
                if problem := attempt(pool, program, fault):
                    seen.append(f"after a {fault} (try {count}): {problem}")
                    break
    if seen:
        return False, "; ".join(seen)
    return True, f"each line came once in {TRIES} runs with a drain and {TRIES} with a killed rank"


main(test)
