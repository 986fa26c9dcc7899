#!/usr/bin/env python3
# Bug M13. Expected to fail.
"""A replay must load the library that a plug-in first needed, although the job has since rebuilt it."""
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
    wait_for("the job's end, or a refusal", lambda: job.process.poll() is not None or "libkernel.so is not the one" in job.stderr)
    return (job.wait(0), job.stdout) == (0, "holding\ntotal 101\n"), f"exit code {job.wait(0)} and {job.stdout!r}: {job.last_words()}"


main(test)
