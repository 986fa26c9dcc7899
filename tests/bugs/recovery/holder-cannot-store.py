#!/usr/bin/env python3
# Bug S8.
"""A live holder loses its `parcels` folder, so that every write of a checkpoint fails there, and not for want of room.

The pool has a spare. The holder's ranks must be saved again, or the job must pause. With `--control` the whole data folder
is emptied, which the agent does notice.
"""

import shutil
import sys
import time

from loopback import NoVerdict, Pool, main, need, wait_for

RANKS, SECONDS = 3, 60


def test():
    with Pool(RANKS + 1) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", pool.compile("ring.c"), 100000, 1)
        holder = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))[0]["holders"][0]
        shutil.rmtree(pool.folder / holder / ("" if "--control" in sys.argv else "parcels"), ignore_errors=True)
        since = time.time() + 5
        unsaved = lambda: sorted(set(range(RANKS)) - {it["rank"] for it in pool.events("saved", since)})
        if wait_for(lambda: not unsaved(), SECONDS, 0.1):
            return True, "every rank is saved again"
        if pool.launcher.poll() is not None:
            raise NoVerdict(f"the job ended with code {pool.launcher.returncode}")
        if holder in (pool.pause() or ""):
            return True, f"the job says: {pool.pause()}"
        state = pool.status()["jobs"][0]["state"]
        return False, f"ranks {unsaved()} have not been saved for {SECONDS} s, {holder} is still their holder, and the job is {state}"


main(test)
