#!/usr/bin/env python3
# Bug M562.
"""A thread that a replay holds up between two polls has not left its loop, though another waits with a file call."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "stalls_between_polls.c", "-pthread"))
    job.until("it has polled", lambda: "polls" in job.stdout)
    os.kill(pid := job.where(1)["pid"], signal.SIGSTOP)
    job.until("it stands still", lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    hold.unlink()
    job.kill_rank(1)
    return job.wait() == 0 and job.stdout.count("\n") == 1, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
