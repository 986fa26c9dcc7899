#!/usr/bin/env python3
# Bug M21.
"""A rank that is restored on another machine must find the staged libraries that it loads only afterwards, even behind a script."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "loads_late.c"), Pool(folder, machines=4, slots=1)
    library = fresh(folder, "plugins") / "libplug.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=b"int answer = 42;", check=True)
    (script := folder / "job.sh").write_text(f"#!/bin/sh\nexec {program}\n")
    script.chmod(0o755)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--stage", "--stage-also", library, "--stage-also", program,
              "--checkpoint-every", "500ms", script, pool=pool)
    job.until("a checkpoint", lambda: job.events("saved", rank=0))
    machine = job.where(0)["machine"]
    pool.crash(machine)
    shutil.rmtree(pool.folder / machine, ignore_errors=True)
    job.until_event("restored", rank=0)
    hold.unlink()
    return job.wait() == 0 and job.stdout == "holding\n42\n", f"exit code {job.wait(0)}, stdout {job.stdout!r}"


main(test)
