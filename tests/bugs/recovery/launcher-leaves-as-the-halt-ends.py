#!/usr/bin/env python3
# Bug H3.
"""A rank's machine and both holders lose power. The holders come back at once, and the machine, whose disk has the last
clock readings, only after the job has halted. The launcher stays for just that machine, so it must see the job to its end.

With `--control` the machine is back after 20 s, before the halt.
"""

import sys
import time

from loopback import NoVerdict, Pool, main, need, wait_for

RANKS, STEPS = 6, 900


def test():
    # The three may have most of the seats, and the job can halt only if those resume without the third.
    with Pool(RANKS, ["--trust-disks"]) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", "--sync-determinants", "--exact-clocks", pool.compile("ring.c"), STEPS, 1)
        saved = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        host, holders = pool.places()[RANKS - 1]["machine"], saved[RANKS - 1]["holders"]
        time.sleep(0.7)
        pool.power_off([host, *holders])
        for holder in holders:
            pool.start(holder)
        if "--control" in sys.argv:
            time.sleep(20)
        else:
            need("the job to halt", lambda: "--go-back" in (pool.pause() or ""), 75, 0.1)
            time.sleep(2)
        if pool.launcher.poll() is not None:
            raise NoVerdict(f"the launcher ended with code {pool.launcher.returncode} while {host} was away")
        pool.start(host)
        wait_for(lambda: pool.launcher.poll() is not None, 60, 0.1)
        code, lines = pool.launcher.returncode, len(pool.stdout().splitlines())
        if code == 69:
            time.sleep(5)
            job = pool.status()["jobs"][0]
            if "--go-back" in (job.get("reason") or ""):
                raise NoVerdict("the job has stayed halted with all three disks back")
            return False, f"the launcher left with code 69 as {host} returned, and 5 s later the job is {job['state']}, no longer halted"
        return (code, lines) == (0, STEPS // 20), f"the launcher ended with code {code} after {lines} lines"


main(test)
