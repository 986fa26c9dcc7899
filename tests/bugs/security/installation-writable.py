#!/usr/bin/env python3
# Bug X12.
"""The installation lies in the job's directory. docs/security.md says that Holdfast's own programs can only be read."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    # As in the README: `make dist && export PATH=$PWD/dist/bin:$PATH`, and a job in that folder.
    lab.holdfast = lab.copy_installation(lab.job / "dist")
    lab.own(lab.job / "dist")
    names = ["holdfast-restore", "mpiexec", "mpicc", "ls"]
    text = lab.run("run", "-n", 1, lab.probe, *[word for name in names for word in ("write", f"dist/bin/{name}", "changed")])
    need("holdfast-restore: Permission denied" in text, "the control went wrong: " + text[-300:])
    written = [name for name in names if f"dist/bin/{name}: done" in text]
    # Root loads the units that are there.
    shared = lab.run("run", "-n", 1, lab.probe, "write", unit := "dist/share/holdfast-agent.service", "changed")
    need(f"write {unit}: " in shared, "the job did not run: " + shared[-300:])
    return (["a rank wrote " + ", ".join(written) + " in dist/bin"] * bool(written)
            + [f"a rank wrote {unit}"] * (f"{unit}: done" in shared))


main(test, "the installation is read-only")
