#!/usr/bin/env python3
# Bug M11. Expected to fail.
"""A rank's lock must exclude other programs while its job has no launcher."""
import fcntl
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "takes_locks.c"), Pool(folder, machines=3, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, program, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.process.kill()
    job.process.wait()
    try:
        fcntl.lockf(open(job.cwd / "locked", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True, "the lock was refused"
    return False, "another program has taken the lock"


main(test)
