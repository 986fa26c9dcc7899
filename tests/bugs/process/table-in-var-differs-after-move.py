#!/usr/bin/env -S python3 -B
# Bug R12.
"""A rank must not read one table below /var before a move, and another after it."""
from file_plans import Plan
from file_runs import Run, build_programs
from harness import Pool, fresh, main

PLAN = """0 rank cat /var/cache/table; 0 rank flag read; outside server await-size read; outside pause 0; outside server flag moved;
    0 rank await-size moved; 0 rank cat /var/cache/table"""


def test(folder):
    pool = Pool(folder, 3, 1, setup=lambda index: f"mount -t tmpfs table /var/cache && echo {index} > /var/cache/table")
    run = Run(fresh(folder, "job"), Plan.parse(PLAN), build_programs(folder), pool, ["move"])
    return run.code != 0 or run.lines[0][1] == run.lines[-1][1], f"code {run.code}, and the answers {run.lines}"


main(test)
