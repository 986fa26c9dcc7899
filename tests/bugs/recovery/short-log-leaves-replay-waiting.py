#!/usr/bin/env python3
# Bug S13.
"""A machine and both its holders lose power in a job that syncs. Its replay takes another turn, as from a log that has lost
its last writes, and waits for a message that never comes. The job must halt, and say why."""

from loopback import Pool, main, need, wait_for

RANKS = 6


def test():
    with Pool(RANKS) as pool:
        turn = pool.work / "other-turn"
        pool.run("-n", RANKS, "--sync-determinants", "--checkpoint-every", "2s", pool.compile("astray.c"), turn)
        holders = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))[RANKS - 1]["holders"]
        copyset, steps = [pool.places()[RANKS - 1]["machine"], *holders], pool.stdout().count("\n")
        need("further steps", lambda: pool.stdout().count("\n") > steps + 3)
        pool.power_off(copyset)
        turn.touch()
        for name in copyset:
            pool.start(name)
        need("the replay", lambda: len(pool.events("restored")) >= 3)
        halted = wait_for(lambda: "has lost its last writes" in (pool.pause() or ""), 90, 0.1)
        return bool(halted), f"the job says {pool.pause() or 'nothing'}"


main(test)
