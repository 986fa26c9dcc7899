#!/usr/bin/env python3
# Bug H801. Expected to fail.
# Needs idle cores, since it asserts a time.
"""A holder stops receiving full-sized packets, and the ranks fill their logs. The job must not stand still for 10 s without
saying `paused`. It needs `nft`, which is used only inside that machine's namespace."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, sh

RULES = "table ip rig { chain input { type filter hook input priority 0; iifname eth0 meta length > 1400 drop; }; }"


def scenario(pool):
    pool.found(4, slots=1)
    job = pool.run(2, 1000000, 10000, "msg=30000000", options=OFTEN)
    job.await_saved(2)
    hosts = {machine for machine, _ in job.places().values()}
    holder = min(job.copysets()[0] - hosts)
    sh("ip", "netns", "exec", pool.space(holder), "nft", "-f", "-", input=RULES)
    need("a standstill or a pause", lambda: job.events("paused") or not job.moves(10), 30)
    paused = job.events("paused")
    late = paused[0]["time"] - job.out.stat().st_mtime if paused else 10
    return late < 10, f"the job stood still for {late:.1f} s while it said `running`"


main(scenario)
