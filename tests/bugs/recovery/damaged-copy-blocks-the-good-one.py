#!/usr/bin/env python3
# Bug S4.
"""One holder's copy of a rank is damaged. The other holder stands still for a few seconds, and the rank's machine is lost.

That holder then comes back, alive and with the saved checkpoint, so the job must go on. With `--control` the first
holder is destroyed outright instead, which is a worse fault and shows that the good copy is enough.
"""

import contextlib
import signal
import sys
import time

from loopback import NoVerdict, Pool, main, need, wait_for

MACHINES, RANKS, STEPS = 7, 6, 1200
STATE_BYTES = 4 << 20
POOLS_MAX = 3


def saved_with_state(pool):
    """A rank that is slow to start is first saved before it has filled its state."""
    saved = pool.saved(RANKS)
    return saved and saved[RANKS - 1]["image_bytes"] > STATE_BYTES and saved


def damage(images):
    """Returns how many had the state. An older checkpoint's may be deleted meanwhile."""
    count = 0
    for image in images:
        with contextlib.suppress(FileNotFoundError):
            if image.stat().st_size > STATE_BYTES:
                with open(image, "r+b") as file:
                    file.seek(STATE_BYTES // 2)
                    file.write(b"damaged")
                count += 1
    return count


def attempt():
    """None if the next checkpoint came before the fault."""
    with Pool(MACHINES) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "4s", pool.compile("ring.c"), STEPS, 4)
        saved = need("a saved checkpoint of every rank", lambda: saved_with_state(pool))
        rank = RANKS - 1
        host, (good, bad) = pool.places()[rank]["machine"], saved[rank]["holders"]
        if not damage((pool.folder / bad / "parcels").glob(f"1-{rank}-*")):
            raise NoVerdict(f"found no image of rank {rank} on {bad}")
        pool.signal([good], signal.SIGSTOP)
        if "--control" in sys.argv:
            pool.destroy(bad)
        pool.power_off([host])
        is_late = lambda: pool.saved(RANKS)[rank] != saved[rank]
        need("a wait for copies", lambda: "with a copy of" in (pool.pause() or "") or is_late(), 30)
        need("the holder to be given up", lambda: good in [it["machine"] for it in pool.events("lost")])
        if is_late():
            return None
        time.sleep(3)
        since = time.time()
        pool.signal([good], signal.SIGCONT)
        pool.start(host)
        need("both to be back", lambda: {good, host} <= {it["machine"] for it in pool.events("joined", since)})
        if not wait_for(lambda: pool.launcher.poll() is not None, 75, 0.1):
            return False, f"{good} has been back for 75 s with a sound copy of rank {rank}, and the job says: {pool.pause()}"
        code, lines = pool.launcher.returncode, len(pool.stdout().splitlines())
        return (code, lines) == (0, STEPS // 20), f"the job ended with code {code} after {lines} lines"


def test():
    for _ in range(POOLS_MAX):
        if verdict := attempt():
            return verdict
    raise NoVerdict("another checkpoint was saved meanwhile")


main(test)
