#!/usr/bin/env python3
# Bug M11.
"""A rank's lock must exclude other programs while its job has no launcher.

With "changes", it is enough that `attach` refuses after another program has used the lapse."""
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
    if "changes" in sys.argv:
        (job.cwd / "locked").write_text("an update")
        hold.unlink()
        tries = [pool.ask("attach") for _ in range(2)]
        has_refused = all(it.returncode == 1 and "locked has lapsed" in it.stderr for it in tries)
        is_kept = (job.cwd / "locked").read_text() == "an update"
        return has_refused and is_kept and pool.ask("attach", "--force").returncode == 0, f"`attach` said: {tries[-1].stderr}"
    return False, "another program has taken the lock"


main(test)
