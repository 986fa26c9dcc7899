#!/usr/bin/env python3
# Bug S520.
"""A machine and both its holders lose power in a job that syncs. All ranks wait for messages, while a second thread takes
long to repeat its output. The job is healthy, and must not halt."""

from loopback import Pool, main, need, wait_for

RANKS = 6
LONGER_THAN_A_STANDSTILL = 26


def test():
    with Pool(RANKS) as pool:
        slow, program = pool.work / "slow", pool.compile("listens.c", "-pthread")
        pool.run("-n", RANKS, "--sync-determinants", "--checkpoint-every", "2s", program, slow)
        holders = need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))[RANKS - 1]["holders"]
        count_steps = lambda: pool.stdout().count("\n")
        copyset, steps = [pool.places()[RANKS - 1]["machine"], *holders], count_steps()
        need("further steps", lambda: count_steps() > steps + 3)
        pool.power_off(copyset)
        slow.touch()
        for name in copyset:
            pool.start(name)
        need("the replay", lambda: len(pool.events("restored")) >= 3)
        if wait_for(lambda: "has lost its last writes" in (pool.pause() or ""), LONGER_THAN_A_STANDSTILL, 0.1):
            return False, f"the job says {pool.pause()}"
        steps = count_steps()
        slow.unlink()
        need("the job to go on", lambda: count_steps() > steps)
        return True, "the job has gone on"


main(test)
