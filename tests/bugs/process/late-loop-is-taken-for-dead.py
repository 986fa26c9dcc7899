#!/usr/bin/env -S python3 -B
# Bug T12.
# Needs idle cores, since it fails if a healthy machine is given up.
"""An agent whose event loop is held up for seconds, by whatever cause, must stay in the pool. If that never ends, it must be given up."""
import ctypes
import os
import sys
import time

from harness import Pool, cleanups, main, wait_for

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
LIBC = ctypes.CDLL(None)


def ptrace(request: int, thread: int) -> int:
    return int(LIBC.ptrace(*map(ctypes.c_long, (request, thread, 0, 0))))


def hold_up(thread: int) -> None:
    """Stops this thread alone."""
    if ptrace(PTRACE_SEIZE, thread) or ptrace(PTRACE_INTERRUPT, thread):
        print("SKIPPED: this machine does not allow ptrace")
        sys.exit(77)
    os.waitpid(thread, 0)


def test(folder):
    pool = Pool(folder, machines=4, slots=1)
    loop = pool.agents["m3"].pid
    cleanups.append(lambda: ptrace(PTRACE_DETACH, loop))

    def verdicts() -> int:
        return sum(log.read_text().count("giving a machine up") for log in pool.folder.glob("*.log"))

    # Seats that have just begun to serve give no verdicts yet.
    time.sleep(3)
    hold_up(loop)
    # The pool's patience is 3 s.
    time.sleep(4.5)
    ptrace(PTRACE_DETACH, loop)
    wait_for("the standstill's line", lambda: "stood still" in (pool.folder / "m3.log").read_text())
    if verdicts():
        return False, "the machine was given up while its loop was late"
    hold_up(loop)
    deadline = time.time() + 30
    while not verdicts() and time.time() < deadline:
        time.sleep(0.1)
    return verdicts() > 0, f"the late machine stayed, and the stuck one was {'' if verdicts() else 'not '}given up"


main(test)
