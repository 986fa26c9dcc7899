#!/usr/bin/env python3
# Bug R114.
"""A rank is lost in a loop of polls, which its replay leaves sooner. Its next file call must not wait for the other polls."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "writes_after_polls.c", "-pthread"))
    job.until("it polls", lambda: "polling" in job.stdout)
    time.sleep(0.5)
    os.kill(pid := job.where(1)["pid"], signal.SIGSTOP)
    job.until("it stands still", lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    hold.unlink()
    os.kill(pid, signal.SIGKILL)
    code = job.wait(60)
    return code == 0 and (hold.parent / "second").exists(), f"the exit code is {code}: {job.last_words()}"


main(test)
