#!/usr/bin/env python3
# Bug M14.
"""pthread_cancel and pthread_join must work in a rank that has been restored from a checkpoint."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "cancelled_helper.c", "-pthread"), Pool(folder, machines=3, slots=1)
    for name in ("calm", "restored"):
        (hold := fresh(folder, name) / "hold").touch()
        job = Job(hold.parent, "-n", 2, "--checkpoint-every", "500ms", program, pool=pool)
        job.until("it holds", lambda: "holding" in job.stdout)
        job.until("two checkpoints", lambda: len(job.events("saved", rank=1)) >= 2)
        if name == "restored":
            job.kill_rank(1)
            if not job.where(1)["checkpoint"]:
                raise CannotRun("the rank began again from its start")
        hold.unlink()
        if job.wait(25) != 0 and name == "calm":
            raise CannotRun(f"the undisturbed run failed: {job.last_words()}")
    if job.wait(0) == 0 and "done" in job.stdout:
        return True, "the restored rank cancelled and joined its thread"
    states = [it["state"] for it in pool.status()["jobs"] if it["id"] == 2]
    return False, f"25 s after the last step the job has not ended (exit code {job.wait(0)}); status says {states}"


main(test)
