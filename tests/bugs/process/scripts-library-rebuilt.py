#!/usr/bin/env python3
# Bug R40.
"""A library of a script's program is rebuilt before the first checkpoint. A replay must wait until the old one is back."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    library, script = hold.parent / "libphysics.so", hold.parent / "run.sh"
    make = lambda version: subprocess.run(["gcc", "-shared", "-x", "c", "-o", library, "-"], input=b"int version = %d;" % version, check=True)
    make(1)
    program = build(folder, "loads_installed.c", "-ldl", "-Wl,--no-as-needed", f"-L{hold.parent}", "-lphysics")
    script.write_text(f"#!/bin/sh\nLD_LIBRARY_PATH=$LD_LIBRARY_PATH:. exec {program} late\n")
    script.chmod(0o755)
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", script)
    job.until("it holds", lambda: "holding" in job.stdout)
    library.rename(folder / "old")
    make(2)
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    hold.unlink()
    wait_for("the end or a pause", lambda: job.wait(0) is not None or "libphysics.so" in str(job.events("paused")))
    (folder / "old").replace(library)
    return (job.wait(), job.stdout) == (0, "holding\n1\n"), f"exit code {job.wait(0)}, {job.stdout!r}"


main(test)
