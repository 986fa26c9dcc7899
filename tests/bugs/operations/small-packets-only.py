#!/usr/bin/env python3
# Bug O1.
"""A machine with a rank and a seat stops receiving full-sized packets, beside a healthy spare. The job must go on without it.
It needs `nft`, which is used only inside that machine's namespace."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within

RULES = "table ip rig { chain input { type filter hook input priority 0; iifname eth0 meta length > 1400 drop; }; }"


def scenario(pool):
    pool.found(7, slots=1)
    job = pool.run(6, 1000000, 10000, "msg=20000", options=["--checkpoint-every", "10min"])
    need("output", job.lines)
    need("five seats", lambda: len(pool.seats()) == 5)
    victim = min({machine for machine, _ in job.places().values()} & set(pool.seats()))
    sh("ip", "netns", "exec", pool.space(victim), "nft", "-f", "-", input=RULES)
    has_left = within(50, lambda: victim not in {machine for machine, _ in job.places().values()})
    return bool(has_left and job.moves(40)), f"with {victim} dropping large packets, the job is {pool.job()}"


main(scenario)
