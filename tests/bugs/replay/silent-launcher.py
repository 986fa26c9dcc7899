#!/usr/bin/env python3
# Bug R14.
"""Replays count as ended while the launcher, which alone has seen how far they must come, is stopped."""
import sys
sys.dont_write_bytecode = True
import signal
from harness import CannotRun, Pool, family, main, send, wait_for


def test():
    with Pool(4, 1, "--cores", 1) as pool:
        job = pool.run("-n", 4, "--checkpoint-every", "600s", pool.compile("uncounted-wait.c"), "output")
        wait_for("the match", lambda: "asleep" in job.stderr() and job.stdout())
        launcher, printed = family(job.process.pid), job.stdout()
        if not job.kill_rank(1):
            raise CannotRun("a kill did not land")
        wait_for("a restore", lambda: job.events("restored", rank=1))
        send(launcher, signal.SIGSTOP)
        if not job.kill_rank(0):
            raise CannotRun("a kill did not land")
        job.wait(4)
        send(launcher, signal.SIGCONT)
        (job.folder / "enough").touch()
        code = job.wait(60)
        return (code, job.stdout()) == (0, printed), f"two ranks were killed: exit code {code}, {job.complaint()}"


main(test)
