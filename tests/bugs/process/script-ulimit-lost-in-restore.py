#!/usr/bin/env python3
# Bug M6.
"""A program whose script says `ulimit -s unlimited` must keep all of that stack when it is moved or restored."""
import sys
sys.dont_write_bytecode = True
import resource
from harness import *

RIGHT = "holding\ntotal 6000\n"


def test(folder):
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        raise CannotRun("the stack has a hard limit")
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, resource.RLIM_INFINITY))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    script, pool = folder / "job.sh", Pool(folder, machines=4, slots=1)
    script.write_text(f"#!/bin/sh\nulimit -s unlimited\nexec {build(folder, 'deep_after_restore.c')}\n")
    script.chmod(0o755)
    for name in ("calm", "moved"):
        (hold := fresh(folder, name) / "hold").touch()
        job = Job(hold.parent, "-n", 2, "--checkpoint-every", "500ms", script, pool=pool)
        job.until("it holds", lambda: "holding" in job.stdout)
        job.until("checkpoints", lambda: len(job.events("saved", rank=1)) >= 2)
        if name == "moved":
            pool.move(job, 1)
        hold.unlink()
        if job.wait(40) != 0 or job.stdout != RIGHT:
            if name == "calm":
                raise CannotRun(f"the undisturbed run failed: {job.last_words()}")
            return False, f"right when undisturbed; after one drain, exit code {job.wait(0)}: {job.last_words()}"
    if job.events("restored"):
        return False, "the moved rank crashed, and ran again"
    return True, "the moved rank used 300 MB of stack"


main(test)
