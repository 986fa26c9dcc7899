#!/usr/bin/env python3
# Bug E10. Expected to fail.
"""The job's disk is full for a while. That must cost a rank's child only time."""
import sys

sys.dont_write_bytecode = True
from full_disk import full_disk
from harness import *
from short_models import model


def test(folder):
    job = Job(cwd := full_disk(folder, "run"), "-n", 1, model(folder, 'pclose(popen("touch begun; seq 42 42 > result", "r"));'))
    job.until("the child", (cwd / "begun").exists)
    job.wait(2)
    (cwd / "filler").unlink()
    code, result = job.wait(), (cwd / "result").read_text()
    return (code, result) == (0, "42\n"), f"exit code {code}, and the file has {result!r}"


main(test)
