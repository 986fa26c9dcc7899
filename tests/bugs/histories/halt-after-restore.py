#!/usr/bin/env python3
# Bug H2.
"""A rank's machine and both its holders restart with their own disks. Only their ranks may replay, and the job must not halt.

restore, move: the three go at one instant, just after a rank has been restored or moved. With --same it is that rank's three.
rolling:       they go within half a second: the rank's machine, a holder, and the other just after the first `lost` event.
nothing:       nothing comes before.
"""

import argparse
import random
import sys
import time

sys.dont_write_bytecode = True
import checker
import harness
import history
from harness import HALTED, Job, NotLanded, Pool, say


def main(folder):
    pool = Pool(folder, 8)
    job = Job(pool, 8, options.parts, "--checkpoint-every 1s" + " --sync-determinants" * options.sync)
    halts = tries = 0
    while tries < options.tries and (options.all or not halts):
        if not history.recover(pool, job, "a try"):
            break
        first, moment = job.home(random.randrange(8)), time.time()
        rank = next(rank for rank in range(8) if job.home(rank) is first)
        if options.before == "restore":
            pool.power_off(first)
            job.next(moment, "restored")
        elif options.before == "move":
            first.agent.terminate()
            job.next(moment, "moved")
        time.sleep(options.delay)
        ranks = [rank] if options.same or options.before == "rolling" else [rank for rank in range(8) if first not in job.copyset(rank) and not any(e["rank"] == rank for e in job.since(moment, "restored", "moved"))]
        if not ranks:
            continue
        machines = job.copyset(random.choice(ranks))
        if len(machines) < 3:
            continue
        if options.before == "rolling":
            moment = time.time()
            pool.power_off(machines[0])
            time.sleep(0.2)
            pool.power_off(machines[1])
            job.next(moment, "lost")
            time.sleep(options.delay)
            pool.power_off(machines[2])
        elif options.stagger:
            pool.power_off(machines[0])
            for machine in machines[1:]:
                time.sleep(gap := random.uniform(0, options.stagger))
                pool.power_off(machine)
                say(f"  {machine} goes {gap:.2f} s later")
        else:
            pool.power_off(*machines)
        time.sleep(2)
        for machine in pool.machines:
            if not machine.is_on:
                machine.start()
        tries += 1
        went_on = job.goes_on(70, times=1)
        say(f"try {tries}, {options.before}: {machines} restart;", "the job goes on" if went_on else job.last_words()[:200])
        if not went_on:
            halts += 1
            if job.launcher.poll() == HALTED:
                time.sleep(5)
                say("status 5 s later:", job.state())
                job.note("consent")
                job.attach("--go-back")
    history.recover(pool, job, "the last try")
    job.finish()
    holds = checker.Check(checker.Evidence(job.folder)).report("the record")
    if not tries:
        raise NotLanded("no try was made")
    print(f"in {halts} of {tries} tries the job halted or stood still, although every machine was back with its own disk; its record {'holds' if holds else 'is wrong'}")
    return int(bool(halts) or not holds)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("before", nargs="?", default="restore", choices=["restore", "move", "rolling", "nothing"])
parser.add_argument("--sync", action="store_true", help="run with --sync-determinants")
parser.add_argument("--same", action="store_true")
parser.add_argument("--delay", type=float, default=0, help="seconds from that event to the fault")
parser.add_argument("--stagger", type=float, default=0, help="the holders go up to so many seconds after each other")
parser.add_argument("--tries", type=int, default=8)
parser.add_argument("--all", action="store_true", help="go on after the first halt")
parser.add_argument("--parts", default="wild")
options = parser.parse_args()
harness.enter(main, 200 + 40 * options.tries)
