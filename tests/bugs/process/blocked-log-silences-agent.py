#!/usr/bin/env -S python3 -B
# Bug T12.
# Needs idle cores, since it fails if a healthy machine is given up.
"""An agent whose log takes nothing for a while, as on a busy disk, must stay in the pool and lose no line."""
import contextlib
import os
import signal
import time

from harness import Pool, main, wait_for


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    os.mkfifo(pool.folder / "m3.log")
    log = os.open(pool.folder / "m3.log", os.O_RDWR | os.O_NONBLOCK)
    pool.add()
    wait_for("the newcomer", lambda: len(pool.status().get("machines", [])) == 4)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(log, b"\n")
    # It logs this standstill, which is well within its patience.
    pool.agents["m3"].send_signal(signal.SIGSTOP)
    time.sleep(0.7)
    pool.agents["m3"].send_signal(signal.SIGCONT)
    end = time.time() + 7
    while time.time() < end:
        if len(pool.status().get("machines", [])) == 3:
            return False, "the machine was given up"
        time.sleep(0.2)
    with open(log, "rb", buffering=0) as lines:
        wait_for("the line", lambda: b"stood still" in (lines.read() or b""))
    return True, "the machine stayed, and its line came"


main(test)
