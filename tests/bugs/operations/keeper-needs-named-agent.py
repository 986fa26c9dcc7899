#!/usr/bin/env python3
# Bug O10.
"""A job has lost its launcher and the one agent that this was given. Once it is cancelled from elsewhere, its lock must go."""
import fcntl
import signal
import subprocess

from desk import HOLDFAST, PRELUDE, Missed, main, need, within

SOURCE = PRELUDE + 'static void model(char **argv) { flock(open("lock", O_CREAT | O_RDWR, 0600), 2), say("locked"), await("end"); }'


def is_free(path):
    with open(path) as file:
        try:
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
        except BlockingIOError:
            return False


def scenario(desk):
    pool = desk.found(4)
    job = desk.start("run", f"--pool=127.0.0.1:{desk.ports['m3']}", "-n", 1, "--checkpoint-every", "1s", desk.build("model", SOURCE))
    job.until_printed("locked")
    count = len(job.events("saved"))
    job.until("some checkpoints", lambda: len(job.events("saved")) > count + 4)
    job.stop(signal.SIGKILL)
    desk.crash("m3")
    if is_free(desk.work / "lock"):
        raise Missed("nobody keeps the lock")
    desk.env["HOLDFAST_STATE_DIR"] = str(desk.root / "elsewhere")
    elsewhere = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs empty "$0" && exec "$@"', desk.work, HOLDFAST, "cancel", pool, "1"]
    need("the cancellation", lambda: subprocess.run(elsewhere, env=desk.env, check=False).returncode == 0)
    freed = within(60, lambda: is_free(desk.work / "lock"))
    return freed, f"the lock is free: {freed}"


main(scenario)
