#!/usr/bin/env python3
# Bug X12.
"""Descriptors that the user's shell has left open in the launcher must not reach the job's commands."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    # As in `exec 8>> ~/.profile 9< ~/somewhere; flock 9; holdfast run ...`.
    shell = ["bash", "-c", 'exec 8>> ~/.profile 9< ~/software; exec "$@"', "-"]
    command = "echo changed >&8; cat /proc/self/fd/9/../.ssh/key"
    control = lab.run("run", "-n", 1, lab.probe, "child", command, before=shell)
    need(lab.canary not in control and "changed" not in lab.profile.read_text(), "the control went wrong: ranks have them too")
    text = lab.run("run", "-n", 1, lab.probe, "system", command, before=shell)
    need("system: status" in text, "the job did not run: " + text[-300:])
    return (["a command wrote ~/.profile through an inherited descriptor"] * ("changed" in lab.profile.read_text())
            + ["it read ~/.ssh/key by way of an unrelated folder's descriptor"] * (lab.canary in text))


main(test, "commands inherit no descriptors")
