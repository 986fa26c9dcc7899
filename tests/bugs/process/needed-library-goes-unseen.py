#!/usr/bin/env python3
# Bug M13.
"""A replay must not go on to another answer with a rebuilt library that only a plug-in needs."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "sought_kernel.c", "-ldl"), "needed",
              env={"LD_LIBRARY_PATH": str(hold.parent)})
    job.until("it holds", lambda: "holding" in job.stdout)
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    hold.unlink()
    is_named = lambda: "libkernel.so is not the one" in job.stderr
    wait_for("the job's end, or a message", lambda: is_named() or job.process.poll() is not None)
    return job.stdout == "holding\ntotal 101\n" or is_named() and "total" not in job.stdout, f"{job.stdout!r}: {job.last_words()}"


main(test)
