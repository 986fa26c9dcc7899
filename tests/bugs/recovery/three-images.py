#!/usr/bin/env python3
# Bug H8.
# Needs the whole disk, since it writes about 25 GB, and looks for the own copies as soon as the ranks are saved.
"""docs/faults.md sizes a disk for two images of each rank that it holds or runs. This counts the images on each disk while
ranks are killed between their seal and their generation's commit. With `--control` nothing is killed.

However small the agents' logs are, each disk has its own rank too."""

import os
import signal
import sys
import time

from loopback import NoVerdict, Pool, main, need, send

RANKS, MIB, SECONDS = 3, 48, 70


def parcels(pool, machine):
    """The names of the images, and of the small parcels that come with a seal."""
    large, small = set(), set()
    for entry in os.scandir(pool.folder / machine / "parcels"):
        try:
            (large if entry.stat().st_blocks * 512 >= MIB << 20 else small).add(entry.name)
        except FileNotFoundError:
            pass
    return large, small


def too_many(images):
    """Drafts and spares do not say whose they are, so they count only towards the whole."""
    of_each = [sum(name.startswith(f"1-{rank}-") for name in images) for rank in range(RANKS)]
    return max(of_each) > 2 or len(images) > 6


def test():
    with Pool(RANKS, ["--patience", "3s"], "12M") as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "1s", pool.compile("ring.c"), 100000, MIB)
        need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        if not all(any(name.startswith(f"1-{rank}-") for name in parcels(pool, it)[0]) for it in pool.address for rank in range(RANKS)):
            return False, "a machine runs a rank of which it has no copy"
        began, kills, killed_at, known, saves = time.time(), 0, 0, None, 0
        # The moment for a kill is brief, so the count goes on until one has come, and been recovered from.
        lacks_kill = lambda: "--control" not in sys.argv and (not kills or kills == 1 and saves < killed_at + 2 * RANKS)
        while time.time() < began + (240 if lacks_kill() else SECONDS) and pool.launcher.poll() is None:
            seals = set()
            for machine in pool.address:
                large, small = parcels(pool, machine)
                if too_many(large) and too_many(large & parcels(pool, machine)[0]):
                    return False, f"after {kills} kills {machine} has {len(large)} files as large as an image: {sorted(large)}"
                seals |= {name for name in small if not name.startswith(".")}
            # Once a generation has been saved, the next seals are those of one that is not.
            if known is None or len(pool.events("saved")) != saves:
                known, saves, pids = seals, len(pool.events("saved")), [it["pid"] for it in pool.places().values()]
            elif len(seals - known) >= 2 and "--control" not in sys.argv and saves >= killed_at + 2 * RANKS:
                send(pids, signal.SIGKILL)
                kills, killed_at = kills + 1, saves
            time.sleep(0.001)
        if pool.launcher.poll() is not None:
            raise NoVerdict(f"the job ended with code {pool.launcher.returncode}")
        if not kills and "--control" not in sys.argv:
            raise NoVerdict("no generation was caught between its seals and its commit")
        return True, f"no disk had more than two images for each rank, through {kills} kills"


main(test)
