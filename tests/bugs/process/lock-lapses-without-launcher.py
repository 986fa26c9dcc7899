#!/usr/bin/env python3
# Bug M11.
"""A rank's lock must exclude other programs while its job has no launcher."""
import fcntl
import select
import sys
sys.dont_write_bytecode = True
from harness import *


def children_of(pid):
    return map(int, subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split())


def test(folder):
    program, pool = build(folder, "takes_locks.c"), Pool(folder, machines=3, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, program, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    # With an argument, all of the job's processes on the launcher's computer are lost.
    lost = [os.pidfd_open(pid) for pid in children_of(job.process.pid)] if sys.argv[1:] else []
    job.process.kill()
    job.process.wait()
    for process in lost:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        select.select([process], [], [])
    try:
        fcntl.lockf(open(job.cwd / "locked", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True, "the lock was refused"
    return False, "another program has taken the lock"


main(test)
