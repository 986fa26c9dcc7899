#!/usr/bin/env python3
# Bug R5.
"""A machine is paused while its rank writes a file in bulk. The rank is replaced, and the user cancels the job and runs it
again with another setting. That run ends well. Then the machine wakes. The finished file must not change."""

import os
import signal
import sys
import time
from contextlib import suppress

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, until


def main(folder):
    pool, home = Pool(folder, 5, "--slots 1 --cores 1"), folder / "job1"
    home.mkdir()
    (home / "setting").write_text("A 6\n")
    job, result = Job(pool, 2, "", source="snapshot.c", watch=False), home / "result"
    if not until(lambda: result.exists() and result.stat().st_size > 8 << 20, 30, 0.002):
        raise NotLanded("the file was not written")
    machine, moment = job.home(1), time.time()
    pid = next(event["pid"] for event in job.since(0, "started") if event["rank"] == 1)
    machine.signal(signal.SIGSTOP)
    if result.stat().st_size == 64 << 20:
        raise NotLanded("the pause came too late")
    job.next(moment, "restored")
    pool.command("cancel", job.number)
    job.launcher.wait(20)

    (home / "setting").write_text("B 0\n")
    again = pool.command("run", "-n", 2, folder / "snapshot", cwd=home, seconds=60)
    if again.returncode or result.read_bytes() != b"B" * (64 << 20):
        raise NotLanded(f"the second run failed: {again.stderr}")
    # The rank gets its core a moment before its agent does.
    if "--agent-first" not in sys.argv:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.1)
    machine.signal(signal.SIGCONT)
    time.sleep(4)
    spoilt = result.read_bytes().count(b"A")
    print(f"the second run ended with code 0 and a right file; after the machine woke, {spoilt} bytes of it are the replaced rank's")
    return int(spoilt > 0)


harness.enter(main, 150)
