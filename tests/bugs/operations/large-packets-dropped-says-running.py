#!/usr/bin/env python3
# Bug H5.
"""One machine stops receiving full-sized packets, as behind a wrong MTU, while small ones pass. The job must go on, or not
say `running`. It needs `nft`, which is used only inside that machine's namespace."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, sh, within

RULES = "table ip rig { chain input { type filter hook input priority 0; iifname eth0 meta length > 1400 drop; }; }"


def scenario(pool):
    pool.found(6)
    job = pool.run(6, 100000, 10000, "msg=20000", options=OFTEN)
    job.await_saved(6)
    name = job.places()[2][0]
    sh("ip", "netns", "exec", pool.space(name), "nft", "-f", "-", input=RULES)
    if not within(20, lambda: not job.moves(5)) or job.moves(40):
        return True, "the job goes on"
    state = pool.job()
    told = len(job.events("paused") + job.events("warning") + job.events("lost"))
    return state[0] != "running", f"after 45 s without progress the job is {state}; {told} events say why"


main(scenario)
