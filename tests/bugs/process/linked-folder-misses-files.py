#!/usr/bin/env python3
# Bug M5.
"""Relative paths must mean the launcher's directory, also on machines where its path leads through a link, as /home -> /mnt/home
does. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "holding\ntotal 2002\n"


def test(folder):
    program, top, wrong = build(folder, "resumes.c"), fresh(folder, "top"), []
    fresh(top, "home")
    setups = {
        "absent": f"mount -t tmpfs top {top}",
        "the job's path leads through a link": f"mount -t tmpfs top {top} && mkdir -p {top}/mnt/run1 && ln -s mnt {top}/home",
    }
    for number, (name, setup) in enumerate(setups.items()):
        cwd = fresh(top / "home", f"run{number}")
        (cwd / "restart.txt").write_text("1000\n")
        pool = Pool(folder, machines=3, slots=1, setup=lambda _: setup)
        job = Job(cwd, "-n", 2, program, pool=pool)
        if job.wait(30) != 0 or job.stdout != RIGHT:
            if name == "absent":
                raise CannotRun(f"the control printed {job.stdout!r}: {job.last_words()}")
            wrong.append(f"where {name}: exit code {job.wait(0)} and '{job.stdout.strip().split(chr(10))[-1]}'")
        pool.close()
    return not wrong, "instead of 'total 2002', " + "; ".join(wrong) if wrong else "the ranks found restart.txt"


main(test)
