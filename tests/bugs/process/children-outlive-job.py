#!/usr/bin/env python3
# Bug M12.
"""Children that have the rank's log, a session of their own, or memory in common with it, must outlive it. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, HERE / "starts_children.py", "leaves_children")
    job.wait(40)
    (job.cwd / "ended").touch()
    right, deadline = (0, "1\nforked\n", "session\n", "early\nlate\n"), time.time() + 20
    while (found := outcome(job)) != right and time.time() < deadline:
        time.sleep(0.05)
    return found == right, f"it gave {found}: {job.last_words()}"


main(test)
