#!/usr/bin/env python3
"""Destroys every copy of a rank, restarts the job from its archive, and checks what old and new jobs leave together.

A job without outcomes must go on. One with them may be refused instead, but must then have published nothing wrong.
"""

import argparse
import random
import shutil
import sys
import time
from pathlib import Path

from aimed import Aimed
from check import Check, Record, lines
from pool import Pool
from run import AIMED_MACHINES, HERE, MINIMUM, PATIENCE, Job, recover, set_up

OPTIONS = "--checkpoint-every 1s --archive archive --archive-every 3s --wait-for-copies 3s".split()


def restart(job, faults):
    faults.wait_for(["archived"], time.time())
    faults.kill_one()
    faults.wait_for(["archived"], time.time())
    recover([job], faults.pool)
    faults.linger(3)
    machines = next((each for each in faults.copysets(job) if faults.leaves_a_majority(each)), None)
    if machines:
        faults.destroy(faults.aim(machines))
    else:
        job.launcher.terminate()
    assert job.launcher.wait(PATIENCE) != 0
    for machine in machines or []:
        faults.bring_back(machine, ["empty", "new"])
    (job.folder / "events").rename(job.folder / f"events.{time.time():.0f}")
    job.launch("restart", "--events", "events", "--pool", job.pool, "archive")


def trial(folder, pool, options, mode):
    job = Job(folder / mode, 8, options.programs / "relay", [mode])
    job.pool = pool.addresses
    job.start(["--pool", job.pool, *OPTIONS], 10**9, 2)
    faults = Aimed(pool, [job], random.Random(options.seed), MINIMUM)
    for _ in range(options.times if mode == "fixed" else 1):
        restart(job, faults)
    if mode == "fixed":
        recover([job], pool)
        faults.kill_one()
        recover([job], pool)
    time.sleep(5)
    (job.folder / "stop").touch()
    job.finish()
    if mode == "fixed" or job.launcher.returncode == 0:
        return Check(job.folder, job.undisturbed()).report()
    last, wrong = list(lines(job.folder / "stderr"))[-1], []
    print("refused:", last)
    for path in job.folder.glob("record.*"):
        # The buffer that was last written ends within a line.
        path.write_text(path.read_text().rpartition("\n")[0])
        Record(path, lambda _, what: "does not follow" in what and wrong.append(what))
    said = [tuple(line.split()[:3]) for line in lines(job.folder / "stdout")]
    return job.launcher.returncode == 1 and "rank" in last and not wrong and len(said) == len(set(said))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=lambda path: Path(path).resolve(), default=HERE / "../../build")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--times", type=int, default=2, help="how often the job is restarted")
    parser.set_defaults(pool=None)
    options = parser.parse_args()
    folder = set_up(options)
    pool = Pool(folder, AIMED_MACHINES)
    if not all([trial(folder, pool, options, mode) for mode in ("fixed", "racing")]):
        sys.exit(1)
    for machine in pool.machines:
        machine.power_off()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
