#!/usr/bin/env python3
# Bug R114. Expected to fail.
"""As file-after-polls-hangs.py, but the thread that has polled sleeps in a loop until the helper has made its file call."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "writes_after_polls.c", "-pthread"), "sleeper")
    job.until("it polls", lambda: "polling" in job.stdout)
    time.sleep(0.5)
    os.kill(pid := job.where(1)["pid"], signal.SIGSTOP)
    job.until("it stands still", lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    hold.unlink()
    job.kill_rank(1)
    return job.wait(6) == 0 and (job.cwd / "second").exists(), f"the exit code is {job.wait(0)}"


main(test)
