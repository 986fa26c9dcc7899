#!/usr/bin/env python3
# Bug M5.
"""Scratch files in /tmp that are named by process id, or by the rank's number on its machine, must not collide. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

RANKS = 8
RIGHT = f"total {sum((rank + 1) ** 2 for rank in range(RANKS)) * sum(range(1000))}\n"


def test(folder):
    program, scratch, wrong = build(folder, "scratch_in_tmp.c"), fresh(folder, "scratch"), []
    for naming in ("local", "pid"):
        control = stock(fresh(folder, f"stock-{naming}"), "-n", RANKS, program, naming, scratch)
        if control and control.stdout != RIGHT:
            raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "local"), "-n", RANKS, program, "local", scratch)
    if job.wait() == 0 and job.stdout != RIGHT:
        wrong.append(f"named by node-local rank: {job.stdout.strip()}")
    if wrong and os.geteuid() != 0:
        return False, f"exit code 0 and a wrong sum instead of {RIGHT.strip()}; {wrong[0]}"
    # Machines that have just booted from one image count process ids alike.
    pool = Pool(folder, machines=4, slots=2, own_pids=True)
    job = Job(fresh(folder, "pid"), "-n", RANKS, program, "pid", scratch, pool=pool)
    if job.wait() == 0 and job.stdout != RIGHT:
        names = {line.split()[-1] for line in job.stderr.splitlines() if " uses " in line}
        wrong.append(f"named by getpid ({len(names)} names among {RANKS} ranks): {job.stdout.strip()}")
    if wrong:
        return False, f"exit code 0 and a wrong sum instead of {RIGHT.strip()}; " + "; ".join(wrong)
    return True, "the sum was right, or the job was stopped, with both kinds of name"


main(test)
