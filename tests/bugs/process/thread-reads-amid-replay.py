#!/usr/bin/env -S python3 -B
# Bug W2.
"""A replay needs a lock under which another thread makes a new file call. One that changes nothing must not wait for the replay."""
import os
import signal

from harness import Job, Pool, build, fresh, main


def test(folder):
    program, pool, cwd = build(folder, "file_call_under_lock.c", "-pthread"), Pool(folder, machines=3, slots=1), fresh(folder, "run")
    (cwd / "data").touch()
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", program, globals().get("MODE", "r"), pool=pool)
    job.until("it has printed", lambda: job.stdout)
    os.kill(job.where(0)["pid"], signal.SIGSTOP)
    (folder / "go").touch()
    job.kill_rank(0)
    job.until("it ends or pauses", lambda: job.process.poll() is not None or "replay of rank 0 to be checked" in job.stderr)
    if has_paused := job.process.poll() is None:
        job.process.send_signal(signal.SIGUSR2)
    assert (job.wait(), job.stdout) == (0, "first\nlast\n"), job.stderr
    return not has_paused, f"it ends right, and has paused: {has_paused}"


main(test)
