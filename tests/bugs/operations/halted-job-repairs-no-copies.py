#!/usr/bin/env python3
# Bug K101.
"""A job has halted, since rank 1's replay kept differing. That rank's holders and machine are then lost in turn, beside spares.
Its copies must be repaired after each loss, so that `attach` can try again."""
import sys

sys.dont_write_bytecode = True
from fickle import replay_otherwise
from rig import Missed, main, need, within


def scenario(pool):
    def copies():
        return {name for name in pool.alive if any((pool.folder / name).glob("parcels/1-1-*"))}

    pool.found(7, slots=1)
    job = replay_otherwise(pool, "value")
    if job.code() != 69:
        raise Missed(f"the job did not halt: {job.said()}")
    host = next(machine["name"] for machine in pool.machines() if 1 in machine["ranks"])
    for name in sorted(copies() - {host}):
        need("every seat", lambda: len(pool.seats()) == min(5, len(pool.alive)))
        pool.destroy(name)
        need("the loss", lambda: len(pool.machines()) == len(pool.alive))
        if not within(60, lambda: len(copies() - {host}) >= 2):
            return False, f"rank 1 has copies only on {sorted(copies())}"
    need("the repair", lambda: "short of copies" not in pool.ask("status").stdout)
    pool.destroy(host)
    again = pool.attach(1)
    return within(60, lambda: again.lines() > 100), f"the job is {pool.job()}"


main(scenario)
