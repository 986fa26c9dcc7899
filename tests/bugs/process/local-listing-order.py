#!/usr/bin/env python3
# Bug M13.
"""A folder in HOLDFAST_LOCAL_PATHS has the same files on every machine, which each lists in an order of its own, as separate
ext4 or XFS disks do. A move must not change the output."""
import sys
sys.dont_write_bytecode = True
import random
from harness import *


def test(folder):
    program, data = build(folder, "local_listing.c"), fresh(folder, "forcing")

    def setup(machine):
        names = " ".join(map(str, random.Random(machine).sample(range(1, 301), 300)))
        return f"mount -t tmpfs data {data} && for n in {names}; do echo $n > {data}/$n; done"

    pool, outputs = Pool(folder, machines=4, slots=1, setup=setup), []
    for name in ("calm", "moved"):
        (hold := fresh(folder, name) / "hold").touch()
        job = Job(hold.parent, "-n", 1, program, data, pool=pool, env={"HOLDFAST_LOCAL_PATHS": str(data)})
        job.until("it holds", lambda: "holding" in job.stdout)
        if name == "moved":
            pool.move(job, 0)
        hold.unlink()
        if job.wait() != 0:
            raise CannotRun(f"the job failed: {job.last_words()}")
        outputs.append(job.stdout.split()[::2])
    if outputs[0][0] != outputs[0][1]:
        raise CannotRun("the undisturbed run gave two means")
    if outputs[1][0] != outputs[1][1]:
        return False, f"exit code 0; the same mean is {outputs[1][0]} before a drain and {outputs[1][1]} after it (undisturbed: equal)"
    return True, "the same mean before and after a drain"


main(test)
