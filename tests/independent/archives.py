#!/usr/bin/env python3
"""Destroys every copy of a rank, restarts the job from its archive, and checks what old and new jobs leave together.

A job without outcomes must leave one run's output. One with them may print lines again, but must then say so.
"""

import argparse
import random
import re
import shutil
import sys
import time
from pathlib import Path

from aimed import Aimed
from check import Check
from pool import Pool
from run import AIMED_MACHINES, HERE, MINIMUM, PATIENCE, Job, recover, set_up

OPTIONS = "--checkpoint-every 1s --archive archive --archive-every 3s --wait-for-copies 3s".split()
DISOWNED = re.compile(r'rank (\d+) differs from before the restart, .* line "(.*)"; disregard the (?:one line|(\d+) lines)')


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


def drop_disowned(folder):
    """Drops from stdout the lines that the restart's warnings disown, and no others. `stdout.raw` keeps them."""

    def speaker(line):
        return line.split()[1] if line.startswith("say ") else "0"

    def drop(rank, first, count):
        """What the rank prints next must be that line again, with other contents, unless the new job was ended before its round."""
        own = [at for at, line in enumerate(printed) if speaker(line) == rank]
        old = printed[own[first]]
        if first + count == len(own):
            rounds = int((folder / f"record.{rank}").read_text().split()[-1])
            assert int(place(old)[-1]) >= rounds, f"{count} lines from {old!r} are disowned, but nothing follows"
        else:
            new = printed[own[first + count]]
            assert old != new and place(old) == place(new), f"{count} lines from {old!r} are disowned, but {new!r} follows"
        for at in reversed(own[first : first + count]):
            del printed[at]

    def place(line):
        return line.split()[: 3 if line.startswith("say ") else 2]

    def lines_of(rank):
        return [line for line in printed if speaker(line) == rank]

    stderr = (folder / "stderr").read_text()
    printed = (folder / "stdout").read_text().splitlines(keepends=True)
    shutil.copy(folder / "stdout", folder / "stdout.raw")
    named = DISOWNED.findall(stderr)
    for rank, quoted, count in named:
        first = [line[:80].rstrip() for line in lines_of(rank)].index(quoted)
        drop(rank, first, int(count or 1))
    # Only the first few ranks are named. Each of the others may go back once.
    further = set(map(speaker, printed)) - {rank for rank, _, _ in named} if "further ranks differs" in stderr else []
    for rank in further:
        places = [place(line) for line in lines_of(rank)]
        again = next((at for at, each in enumerate(places) if each in places[:at]), None)
        if again:
            first = places.index(places[again])
            drop(rank, first, again - first)
    (folder / "stdout").write_text("".join(printed))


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
    if mode == "racing":
        drop_disowned(job.folder)
    return Check(job.folder, job.undisturbed()).report()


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
