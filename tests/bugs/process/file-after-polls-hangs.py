#!/usr/bin/env python3
# Bug R114.
"""As file-after-fewer-polls.py, but the polls that the replay leaves out had taken a message, or a helper makes the file call."""
import sys
sys.dont_write_bytecode = True
from harness import *


def lose_in_polls(folder, program, way):
    (hold := fresh(folder, way) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program, way)
    job.until("it polls", lambda: "polling" in job.stdout)
    (job.cwd / "send").touch()
    time.sleep(0.5)
    os.kill(pid := job.where(1)["pid"], signal.SIGSTOP)
    job.until("it stands still", lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    hold.unlink()
    job.kill_rank(1)
    return job


def test(folder):
    program = build(folder, "writes_after_polls.c", "-pthread")
    jobs = {way: lose_in_polls(folder, program, way) for way in ("message", "helper")}
    deadline = time.monotonic() + 10
    codes = {way: job.wait(max(0, deadline - time.monotonic())) for way, job in jobs.items()}
    return all(codes[way] == 0 and (job.cwd / "second").exists() for way, job in jobs.items()), f"the exit codes are {codes}"


main(test)
