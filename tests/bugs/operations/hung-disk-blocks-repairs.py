#!/usr/bin/env python3
# Bug K104.
"""One machine's disk hangs, and the job pauses. A rank that has no copy there then loses its machine and a holder.
It must get a second copy on a sound disk."""
import sys

sys.dont_write_bytecode = True
from hanging import give_disk, hung_disk
from rig import OFTEN, TooLate, main, need, within


def scenario(pool):
    for index in range(4):
        give_disk(pool, f"m{index}")
    pool.found(5, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    job = pool.run(4, 10**9, 50000, program="chain", options=OFTEN)
    job.await_saved(4)
    # The machine that holds least is the next to be chosen as a holder.
    sick = min((it for it in pool.machines() if it["ranks"]), key=lambda it: it["copies"])["name"]
    victims = [(rank, machines) for rank, machines in job.copysets().items() if not machines & {sick, "m4"}]
    if not victims or sick == "m4":
        raise TooLate("no rank is without a copy on both the sick machine and the spare")
    rank, machines = victims[0]

    def copies():
        return [name for name in pool.alive if name != sick and any((pool.folder / name).glob(f"parcels/1-{rank}-*"))]

    with hung_disk(pool, sick):
        need("the pause", lambda: pool.job()[0] == "paused")
        for name in sorted(machines, key=lambda name: name != job.places()[rank][0])[:2]:
            pool.add()
            need("five sound coordinators", lambda: len(set(pool.seats()) & set(pool.alive) - {sick}) == 5, 240)
            pool.destroy(name)
        return within(60, lambda: len(copies()) >= 2), f"rank {rank} has copies on {copies()}, and the job is {pool.job()}"


main(scenario)
