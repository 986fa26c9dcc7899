#!/usr/bin/env python3
# Bug X41. Expected to fail.
"""A private file that appears in an open folder while a job runs is hidden from its ranks too."""
import sys
sys.dont_write_bytecode = True
from lab import *


def test(lab):
    key = lab.folder("home/Downloads") / "cloud.pem"
    job = lab.start("run", "-n", 1, lab.probe, "write", "ready", "", "await", "go", "child", f"cat {key}; echo tried")
    need(until((lab.job / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.file("home/Downloads/cloud.pem", lab.canary + "\n", 0o600)
    lab.file("home/run/go", "")
    text = lab.finish(job)
    need("tried" in text, "the child did not run: " + text[-300:])
    return ["a rank's child read ~/Downloads/cloud.pem (0600)"] * (lab.canary in text)


main(test, "later private files are hidden", users=[os.geteuid()])
