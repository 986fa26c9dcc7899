#!/usr/bin/env -S python3 -B
# Bug G22.
"""A refused call stops the job, also if it comes before the agent's event loop has heard that the rank has started."""
import ctypes
import os

from lab import main, skip_unless


def test(lab):
    slow = lab.compile("slow_spawner.c", lab.job / "slow.so", "-shared", "-fPIC", compiler="cc")
    libc = ctypes.CDLL(None)
    skip_unless((queue := libc.msgget(0, 0o3600)) >= 0, "it needs System V queues")
    try:
        job = lab.start("run", "-n", 1, lab.compile("system_v.c", lab.job / "system_v"), "queue", queue, env={"LD_PRELOAD": str(slow)})
        text = lab.finish(job)
    finally:
        libc.msgctl(queue, 0, None)
    return [f"the job ended with code {job.returncode}: {text[-300:]}"] * (job.returncode != 1 or "`--allow-ipc`" not in text)


main(test, "the job was stopped", users=[os.geteuid()])
