#!/usr/bin/env python3
# Bug H9.
# Needs the whole disk, since it writes about 30 GB, and fails if a healthy machine is given up.
"""A rank with 1.1 GB of determinants is restored. Its holders stand still to send them, and are given up in turn.

It takes about two minutes, and needs 10 GB of memory and 6 GB of disk.
"""
import sys
sys.dont_write_bytecode = True
import re, time
from harness import CannotRun, Pool, main, wait_for


def test():
    with Pool(6, 2, "--log-budget", "1G") as pool:
        job = pool.run("-n", 2, "--checkpoint-every", "600s", pool.compile("long-journal.c"), 64_000_000)
        wait_for("the receives", lambda: "received" in job.stderr() or not job.running(), 200)
        time.sleep(1)
        if not job.running() or job.events("lost"):
            raise CannotRun(f"the run was disturbed before its fault: {job.complaint()}")
        victim = job.place(0)["machine"]
        pool.destroy(victim)
        others = lambda: [it["machine"] for it in job.events("lost") if it["machine"] != victim]
        wait_for("a recovery", lambda: others() or job.events("caught_up", rank=0), 90)
        time.sleep(3)
        stalls = [int(it) for name in pool.alive for it in re.findall(r"stood still milliseconds=(\d+)", pool.log(name))]
        longest = f"the longest standstill of an agent was {max(stalls, default=0)} ms"
        if others():
            return False, f"{victim} was destroyed, and then the healthy {', '.join(others())} given up too; {longest}"
    return True, f"only the destroyed machine was given up; {longest}"


main(test)
