#!/usr/bin/env python3
# Bug M32. Expected to fail.
"""Two jobs of one launcher's computer, on machines of their own, must not share scratch files in /tmp. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from scratch_in_shm import *


def test(folder):
    program, jobs = build(folder, "scratch_in_shm.c", f'-DFOLDER="{fresh(folder, "tmp")}"'), []
    (hold := fresh(folder, "first") / "hold").touch()
    for cwd in (hold.parent, fresh(folder, "second")):
        pool = Pool(folder, machines=3, slots=1)
        jobs.append(job := Job(cwd, "-n", 2, program, "closed", pool=pool))
        job.until("it holds", lambda: "holding" in job.stdout)
    jobs[1].wait()
    hold.unlink()
    code = jobs[0].wait()
    return (code, jobs[0].stdout) == (0, RIGHT), f"the first job ended with {code} and printed {jobs[0].stdout!r}"


main(test)
