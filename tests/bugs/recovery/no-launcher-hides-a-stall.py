#!/usr/bin/env python3
# Bug H6.
"""A job runs on without its launcher, and then a signal stops a rank. `status` must say `paused`.

With `--control` the launcher stays.
"""

import os
import signal
import sys
import time

from loopback import Pool, main, need, wait_for

RANKS, SECONDS = 3, 35


def test():
    with Pool(RANKS) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", pool.compile("ring.c"), 100000, 1)
        need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        if "--control" not in sys.argv:
            pool.launcher.terminate()
            pool.launcher.wait(30)
            time.sleep(12)
        os.kill(pool.places()[1]["pid"], signal.SIGSTOP)
        job = lambda: pool.status()["jobs"][0]
        if wait_for(lambda: job()["state"] == "paused", SECONDS, 1):
            return True, f"status says: {job()['reason']}"
        return False, f"rank 1 has been stopped for {SECONDS} s, and status says {job()['state']}"


main(test)
