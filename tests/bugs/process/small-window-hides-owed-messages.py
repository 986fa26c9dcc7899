#!/usr/bin/env python3
# Bug Q3.
"""As file-after-polls-hangs.py, but the polls that the replay leaves out had taken more than the stream's first window."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    program = build(folder, "writes_after_polls.c", "-pthread")
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program, "messages", log_budget="64M")
    job.until("it polls", lambda: "polling" in job.stdout)
    (job.cwd / "send").touch()
    job.until("it has taken the messages", lambda: "taken" in job.stderr)
    os.kill(pid := job.where(1)["pid"], signal.SIGSTOP)
    job.until("it stands still", lambda: ") T " in Path(f"/proc/{pid}/stat").read_text())
    hold.unlink()
    job.kill_rank(1)
    code = job.wait(60)
    return code == 0 and (job.cwd / "second").exists(), f"the exit code is {code}: {job.last_words()}"


main(test)
