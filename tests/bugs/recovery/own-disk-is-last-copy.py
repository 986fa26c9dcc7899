#!/usr/bin/env python3
# Bug S11.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A rank's machine loses power and comes back with its disk, while both of its holders are destroyed. The job must go on, and
no rank may go back past its saved checkpoint."""

import time

from loopback import NoVerdict, Pool, main, need, wait_for

RANKS, STEPS = 6, 600


def test():
    with Pool(RANKS) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "1s", pool.compile("ring.c"), STEPS, 1)
        saved = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        seats = {it["name"] for it in pool.status()["machines"] if it["coordinator"]}
        copysets = [[pool.places()[rank]["machine"], *it["holders"]] for rank, it in saved.items()]
        host, *holders = min(copysets, key=lambda three: len(seats & {*three}))
        if pool.launcher.poll() is not None:
            raise NoVerdict("the job ended before the fault")
        pool.power_off([host, *holders])
        since = time.time()
        for holder in holders:
            pool.destroy(holder)
        pool.start(host)
        if not wait_for(lambda: pool.launcher.poll() is not None, 40, 0.1):
            return False, f"{host} has been back with its disk for 40 s, and the job says: {pool.pause()}"
        restored = {it["rank"]: it["checkpoint"] for it in pool.events("restored", since)}
        is_current = restored and all(checkpoint >= saved[rank]["checkpoint"] for rank, checkpoint in restored.items())
        code, lines = pool.launcher.returncode, len(pool.stdout().splitlines())
        holds = (code, lines) == (0, STEPS // 20) and is_current
        return holds, f"the job ended with code {code} after {lines} lines, from the checkpoints {restored}"


main(test)
