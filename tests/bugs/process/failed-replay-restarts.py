#!/usr/bin/env python3
# Bug W2.
"""With --auto-restart, a job whose replay differs goes on from its archive as one execution, and gives up if that gets it nowhere."""
import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CannotRun, Job, build, fresh, is_descendant, main


def fail_replays(cwd, program, count):
    options = ["--machines", 3, "--checkpoint-every", "2s", "--archive", f"{cwd}.archive", "--auto-restart"]
    job = Job(cwd, "-n", 1, *options, program, "write")
    job.until_event("archived")
    (cwd / "send").touch()
    for done in range(count):
        job.until("the rank runs", lambda done=done: len(job.events("started")) > done)
        job.until("the value is out", lambda: (cwd / "value").exists() and (cwd / "value").read_text())
        if not is_descendant(pid := job.where(0)["pid"]):
            raise CannotRun("rank 0 has gone")
        os.kill(pid, signal.SIGKILL)
        job.until("the replay fails", lambda done=done: job.stderr.count("as --auto-restart allows") > done)
    return job


def test(folder):
    program = build(folder, "unrepeatable.c")
    job = fail_replays(fresh(folder, "once"), program, 1)
    (job.cwd / "stop").touch()
    if job.wait() != 0 or job.stdout != "begun\nsent\n" + (job.cwd / "value").read_text():
        return False, f"after one failed replay: {job.stdout!r}, {job.stderr}"
    job = fail_replays(fresh(folder, "always"), program, 4)
    return job.wait() == 1 and "giving up" in job.last_words(), job.last_words()


main(test)
