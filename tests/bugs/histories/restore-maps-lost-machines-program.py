#!/usr/bin/env python3
# Bug M25.
"""A machine is lost, and one bit flips in its copy of the program. The other machines can see its data folder, as on a shared
file system. The ranks that are restored there must run a sound copy. With `control`, nothing is flipped."""

import sys

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, until

RIGHT, DAMAGED = b"the answer is 42", b"the answer is 43"


def main(folder):
    pool = Pool(folder, 5)
    job = Job(pool, 4, "", "--checkpoint-every 300ms", watch=False, source="last-word.c")
    if not until(lambda: job.saved_since(0), 60):
        raise NotLanded("the job was not saved")
    machine = job.home(0)
    pool.power_off(machine)
    (copy,) = machine.disk.glob("staged/*/last-word")
    if "control" not in sys.argv:
        with open(copy, "r+b") as file:
            file.seek(copy.read_bytes().index(RIGHT))
            file.write(DAMAGED)
    if not until(lambda: any(event["rank"] == 0 for event in job.since(0, "restored")), 60):
        raise NotLanded("rank 0 was not restored")
    job.finish(60)
    code, printed = job.launcher.poll(), (job.folder / "stdout").read_bytes()
    print(f"the job ended with {code}, and printed {printed}")
    return int((code, printed) != (0, RIGHT + b"\n"))


harness.enter(main, 200)
