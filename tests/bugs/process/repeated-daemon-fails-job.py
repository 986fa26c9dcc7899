#!/usr/bin/env python3
# Bug M52. Expected to fail.
"""A job must end well although its rank has left a daemon, which a replay has started again."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, HERE / "starts_children.py", "daemon")
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    job.until("it ends, or says that it waits", lambda: job.process.poll() is not None or "waits for a child" in job.stderr)
    return job.wait(0) == 0, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
