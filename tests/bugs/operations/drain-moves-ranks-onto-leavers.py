#!/usr/bin/env python3
# Bug O2.
"""One `holdfast drain` names both machines of a job, and then all spares but three. No rank may move to one that it names."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need


def scenario(pool):
    pool.found(9, slots=1)
    job = pool.run(2, 1000000, 1000, options=OFTEN)
    job.await_saved(2)
    hosts = {machine for machine, _ in job.places().values()}
    spares = sorted({machine["name"] for machine in pool.machines()} - hosts)
    leavers = [*hosts, *reversed(spares[:-3])]
    if pool.ask("drain", *leavers).returncode:
        return False, "the drain failed"
    need("both ranks elsewhere", lambda: all(machine not in leavers for machine, _ in job.places().values()))
    moves = [(event["rank"], event["machine"]) for event in job.events("moved")]
    return all(machine not in leavers for _, machine in moves), f"draining {leavers} made the moves {moves}"


main(scenario)
