#!/usr/bin/env python3
# Bug E9.
"""After its program's crash a script takes as long as it needs. The job says that it waits, and the user can end that."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"{model(folder, 'abort();')}\nsleep 22; echo saved; touch done; sleep 1000"))
    wait_for("the script's work", lambda: (cwd / "done").exists() or job.process.poll() is not None, 90)
    if job.process.poll() is not None or "cancel it" not in job.stderr:
        return False, f"code {job.process.poll()}: {job.last_words()}"
    job.process.send_signal(signal.SIGINT)
    ended = (job.wait(), job.stdout)
    return ended == (130, "saved\n"), f"after Ctrl-C, the code and stdout are {ended}"


main(test)
