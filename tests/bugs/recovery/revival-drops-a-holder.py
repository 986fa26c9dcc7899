#!/usr/bin/env python3
# Bug S3.
# Needs the whole disk, since it writes about 20 GB, and fails if a healthy machine is given up.
"""After a power cut to the pool, one machine is lost. The other holder has the saved checkpoint, so the job must go on.

One holder loses power 0.7 s before the rest. Everything comes back with its disk. As the ranks are being restored, the
other holder is destroyed. With `--control` it is destroyed while the power is off, which shows that the first one's
copy is enough.
"""

import signal
import sys
import time

from loopback import NoVerdict, Pool, main, need

RANKS, STEPS = 6, 100000
CONTROL = "--control" in sys.argv


def attempt(delay):
    with Pool(RANKS, ["--patience", "3s", *["--trust-disks"] * CONTROL]) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "4s", pool.compile("ring.c"), STEPS, 96)
        saved = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS), 60)
        time.sleep(0.5)
        rank = RANKS - 1
        early, other = saved[rank]["holders"]
        pool.signal([early], signal.SIGSTOP)
        time.sleep(0.7)
        pool.power_off(list(pool.agents))
        if pool.events("lost") or pool.launcher.poll() is not None:
            raise NoVerdict("a machine was given up before the power cut")
        if CONTROL:
            pool.destroy(other)
        since = time.time()
        for name in pool.address:
            if not CONTROL or name != other:
                pool.start(name)
        if not CONTROL:
            need("the job to resume", lambda: pool.events("paused", since) and not pool.pause(), 60)
            time.sleep(delay)
            pool.destroy(other)
        printed = len(pool.stdout())
        goes_on = lambda: pool.events("saved", since) and len(pool.stdout()) > printed + 100 and not pool.pause()
        waits = lambda: f"(away: {other})" in (pool.pause() or "") and time.time() - pool.events("paused")[-1]["time"] > 20
        need("the job to go on, end or wait", lambda: goes_on() or waits() or pool.launcher.poll() is not None, 70, 0.1)
        if pool.launcher.poll() is not None:
            return False, f"the job ended with code {pool.launcher.returncode}"
        if waits():
            return False, f"rank {rank} was saved on {early} and {other}, {early} is up and unharmed, and the job says: {pool.pause()}"
        return True, f"the job went on without {other}"


def test():
    # Nothing lags if the early holder chairs the roll call, and the loss has to fall within the restores.
    for delay in (0.2, 0.5, 0.1, 0.35):
        held, seen = attempt(delay)
        if not held or CONTROL:
            break
    return held, seen


main(test)
