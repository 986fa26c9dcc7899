#!/usr/bin/env python3
# Bug R13.
"""A replay counts as ended when its last determinant is read, though the message that this names has yet to be sent again."""
import sys
sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for


def test():
    with Pool(4, 1, "--cores", 1) as pool:
        job = pool.run("-n", 4, "--checkpoint-every", "600s", pool.compile("uncounted-wait.c"), "record")
        wait_for("the match", lambda: "asleep" in job.stderr())
        # Each sender goes first, so that its receiver finds no old log.
        for rank in (1, 0, 3):
            if not job.kill_rank(rank):
                raise CannotRun("a kill did not land")
            wait_for("a restore", lambda: job.events("restored", rank=rank))
        (job.folder / "enough").touch()
        code = job.wait(60)
        return code == 0, f"three ranks were killed: exit code {code}, {job.complaint()}"


main(test)
