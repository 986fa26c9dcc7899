#!/usr/bin/env python3
# Bug Y1.
"""Three computers have five, two and two agents, as when Slurm packs them. Every rank must be saved on all three."""
import sys

sys.dont_write_bytecode = True
from loopback import Pool, main, need

COMPUTER = {f"m{number}": computer for number, computer in enumerate([1, 1, 1, 1, 1, 2, 2, 3, 3])}
RANKS = len(COMPUTER)


def test():
    pool = Pool(RANKS)
    net = pool.address["m0"].rsplit(".", 1)[0]
    pool.address = {name: f"{net}.{COMPUTER[name]}:{7400 + 10 * number}" for number, name in enumerate(COMPUTER)}
    pool.contacts = ",".join(pool.address.values())
    with pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", pool.compile("ring.c"), 10**6, 0)
        saved = need("every rank to be saved", lambda: pool.saved(RANKS), 120, 0.1)
        for rank, place in pool.places().items():
            copyset = [place["machine"], *saved[rank]["holders"]]
            if {COMPUTER[name] for name in copyset} != {1, 2, 3}:
                return False, f"rank {rank} is saved on {copyset}"
        return True, "every rank is saved on three computers"


main(test)
