#!/usr/bin/env python3
# Bug S8.
"""Every write of a checkpoint fails at a live holder, whose folders are all still there by name. Its ranks must be saved again."""

import shutil
import time

from loopback import Pool, main, need, wait_for

RANKS, SECONDS = 3, 60


def test():
    with Pool(RANKS + 1) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", pool.compile("ring.c"), 100000, 1)
        holder = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))[0]["holders"][0]
        parcels = pool.folder / holder / "parcels"
        moved = parcels.rename(parcels.with_name("moved"))
        parcels.touch()
        shutil.rmtree(moved, ignore_errors=True)
        since = time.time() + 5
        unsaved = lambda: sorted(set(range(RANKS)) - {it["rank"] for it in pool.events("saved", since)})
        if wait_for(lambda: not unsaved(), SECONDS, 0.1):
            return True, "every rank is saved again"
        return False, f"ranks {unsaved()} have not been saved for {SECONDS} s"


main(test)
