#!/usr/bin/env -S python3 -B
# Bug A301. Expected to fail.
"""Threads read a constant input in the job's directory by way of a link in /opt. The job must outlast a loss."""
import os
import signal
import subprocess
import sys
from pathlib import Path

from harness import Job, bug, build, cannot, holds, main

IN_OWN_MOUNTS = ["unshare", "--mount", "--propagation", "private", "sh", "-c", 'mount -t tmpfs none /opt && exec "$@"', "sh"]


def test():
    program = build("threads-read-through-opt.c", None, "-fopenmp")
    for name, local, fail in ("declared", "/opt/declared", cannot), ("plain", "", bug):
        os.environ["HOLDFAST_LOCAL_PATHS"] = local
        job = Job("--checkpoint-every", "1h", "-n", 1, program, f"/opt/{name}/input")
        Path(job.path("input")).write_text("x")
        os.symlink(job.folder, f"/opt/{name}")
        Path(job.path("linked")).touch()
        job.expect("ready")
        os.kill(job.events("started")[0]["pid"], signal.SIGKILL)
        Path(job.path("go")).touch()
        if (code := job.finish(30), job.last_line()) != (0, "270"):
            fail(f"it ends with {code} and prints {job.last_line()!r}: {job.last_error()}")
    holds("the job has outlasted the loss")


if "--inside" in sys.argv:
    main(test)
if subprocess.run([*IN_OWN_MOUNTS, "true"], check=False).returncode:
    print("skipped: it needs a mount namespace")
    sys.exit(77)
os.execvp("unshare", [*IN_OWN_MOUNTS, sys.executable, "-B", __file__, "--inside"])
