#!/usr/bin/env python3
# Bug E31.
"""While a job waits for the script of a program that has crashed, it must not say that it waits for a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"{model(folder, 'abort();')}\ntouch crashed; sleep 1000"))
    job.until("the notice", lambda: "ends once its script has" in job.stderr, 90)
    # Such a stall is reported after 24 s, of which 10 have passed.
    return job.wait(18) is None and "replay has yet to end" not in job.stderr, job.last_words()


main(test)
