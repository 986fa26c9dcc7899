#!/usr/bin/env python3
# Bug H3.
"""A rank's machine and both its holders lose power. The holders are back at once, and the machine about a minute later,
with its disk. The job halts meanwhile. Its launcher must stay, since that disk has all that is missing."""

import sys
import time

sys.dont_write_bytecode = True
import checker
import harness
from harness import HALTED, Job, NotLanded, Pool, say, until


def main(folder):
    # The three may have most of the seats, and the job can halt only if those resume without the third.
    pool = Pool(folder, 7, "--slots 2 --cores 1 --trust-disks")
    job = Job(pool, 10, "wild", "--checkpoint-every 1s --sync-determinants")
    for _ in range(3):
        if not job.goes_on():
            raise NotLanded("the job did not start")
        owner, *holders = job.copyset(0)
        pool.power_off(owner, *holders)
        time.sleep(2)
        moment = time.time()
        for holder in holders:
            holder.start()
        until(lambda: "--go-back" in job.state()[1] or job.saved_since(moment, 2), 70, 1)
        if not job.saved_since(moment, 2):
            break
        say("by chance the holders had all that was needed, and the job has gone on without the machine")
        owner.start()
    if job.state()[0] != "paused" or job.launcher.poll() is not None:
        raise NotLanded(f"the job did not wait for the rank's machine: {job.state()}")
    say("before the machine returns:", job.state())
    owner.start()
    if job.goes_on(40):
        job.finish()
        holds = checker.Check(checker.Evidence(job.folder)).report("the record")
        print("the launcher stayed, and the job went on" + ("" if holds else ", but its record is wrong"))
        return int(not holds)
    code = job.launcher.poll()
    say("the launcher:", job.last_words())
    time.sleep(8)
    say("status 8 s later:", job.state())
    if code == HALTED:
        job.attach()
    print(f"the launcher left with code {code} when the last machine returned; a plain attach {'went on' if job.goes_on(20) else 'did not go on'}")
    return 1


harness.enter(main, 240)
