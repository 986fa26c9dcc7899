#!/usr/bin/env python3
# Bug L24.
"""The launcher of a job that is suspended stands still for 9 s. It must not then say that the pool has lost its majority."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "writes_late.c"), Pool(folder, machines=1, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, program, pool=pool)
    job.until("it runs", lambda: "holding" in job.stdout)
    pool.ask("suspend", 1)
    job.until_event("paused")
    os.kill(job.process.pid, signal.SIGSTOP)
    time.sleep(9)
    os.kill(job.process.pid, signal.SIGCONT)
    hold.unlink(), pool.ask("resume", 1)
    code = job.wait()
    return code == 0 and "no majority" not in job.stderr, f"exit code {code}: {job.stderr[-300:]!r}"


main(test)
