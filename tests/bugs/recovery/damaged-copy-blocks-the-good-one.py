#!/usr/bin/env python3
# Bug S4.
"""One holder's copy of a rank is damaged. The other holder stands still for a few seconds, and the rank's machine is lost.

That holder then comes back, alive and with the saved checkpoint, so the job must go on. With `--control` the first
holder is destroyed outright instead, which is a worse fault and shows that the good copy is enough.
"""

import signal
import sys
import time

from loopback import NoVerdict, Pool, main, need, wait_for

MACHINES, RANKS, STEPS = 7, 6, 1200


def test():
    with Pool(MACHINES) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "4s", pool.compile("ring.c"), STEPS, 4)
        saved = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        rank = RANKS - 1
        host, (good, bad) = pool.places()[rank]["machine"], saved[rank]["holders"]
        images = [it for it in (pool.folder / bad / "parcels").glob(f"1-{rank}-*") if it.stat().st_size > 4 << 20]
        if not images:
            raise NoVerdict(f"found no image of rank {rank} on {bad}")
        for image in images:
            with open(image, "r+b") as file:
                file.seek(2 << 20)
                file.write(b"damaged")
        pool.signal([good], signal.SIGSTOP)
        if "--control" in sys.argv:
            pool.destroy(bad)
        pool.power_off([host])
        need("a wait for copies", lambda: "with a copy of" in (pool.pause() or ""), 30)
        need("the holder to be given up", lambda: good in [it["machine"] for it in pool.events("lost")])
        if pool.saved(RANKS)[rank] != saved[rank]:
            raise NoVerdict("another checkpoint was saved meanwhile")
        time.sleep(3)
        since = time.time()
        pool.signal([good], signal.SIGCONT)
        pool.start(host)
        need("both to be back", lambda: {good, host} <= {it["machine"] for it in pool.events("joined", since)})
        if not wait_for(lambda: pool.launcher.poll() is not None, 75, 0.1):
            return False, f"{good} has been back for 75 s with a sound copy of rank {rank}, and the job says: {pool.pause()}"
        code, lines = pool.launcher.returncode, len(pool.stdout().splitlines())
        return (code, lines) == (0, STEPS // 20), f"the job ended with code {code} after {lines} lines"


main(test)
