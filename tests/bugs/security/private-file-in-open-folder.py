#!/usr/bin/env python3
# Bug X16. Expected to fail.
"""A file that only its owner may read is private also in a folder of the home folder that others may enter."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    lab.folder("home/Downloads")
    key = lab.file("home/Downloads/cloud.pem", lab.canary + "\n", 0o600)
    text = lab.run("run", "-n", 1, lab.probe, "system", f"cat {key}")
    need("system: status" in text, "the job did not run: " + text[-300:])
    return ["a command read ~/Downloads/cloud.pem (0600)"] * (lab.canary in text)


main(test, "private files are out of reach at any depth", users=[os.geteuid()])
