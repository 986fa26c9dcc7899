#!/usr/bin/env python3
# Bug R10.
"""A machine comes back with an old disk, and cannot reach the others yet. Asked about the pool, it must not answer from that disk."""

import json
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, until


def main(folder):
    pool = Pool(folder, 5)
    job = Job(pool, 4, "ring", "--checkpoint-every 1s", pause=20000)
    if not job.goes_on():
        raise NotLanded("the job did not start")
    stale, others = pool.machines[4], pool.machines[:4]
    stale.back_up()
    job.finish()
    pool.power_off(stale)
    time.sleep(2)
    now = pool.status()
    if [each["state"] for each in now["jobs"]] != ["finished"]:
        raise NotLanded("the job did not finish")
    pool.sever([stale], others)
    stale.start("old")
    time.sleep(8)
    wrong = []
    for words in (["status", "--json"], ["jobs", "--all", "--json"], ["jobs", "--all"], ["status"]):
        answer = pool.command(*words, ask=f"{stale.address}:7400")
        print("$ holdfast", *words, f"-> code {answer.returncode}\n{answer.stdout[:700]}{answer.stderr}".rstrip())
        if answer.returncode == 0 and ("paused" in answer.stdout or "running" in answer.stdout):
            wrong.append(" ".join(words))
    print(f"the job has finished, and the stale machine answered {len(wrong)} of 4 commands with code 0 as if it had not")
    return int(bool(wrong))


harness.enter(main, 150)
