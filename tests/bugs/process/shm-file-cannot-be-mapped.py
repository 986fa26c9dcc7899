#!/usr/bin/env python3
# Bug M23.
"""A file in /dev/shm must serve as shared memory, on the launcher's computer and on others, and on a replay."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, name = build(folder, "maps_in_shm.c", "-lrt"), folder.name
    cleanups.append(lambda: [left.unlink() for left in Path("/dev/shm").glob(f"{name}.*")])
    pool = Pool(folder, machines=3, slots=1, setup=lambda _: "mount -t tmpfs shm /dev/shm")
    for where, options, pool in (("here", ["--machines", 3], None), ("elsewhere", [], pool)):
        (hold := fresh(folder, where) / "hold").touch()
        job = Job(hold.parent, "-n", 2, *options, "--checkpoint-every", "600s", program, name, pool=pool)
        job.until("it holds", lambda: "holding" in job.stdout or job.process.poll())
        if not job.process.poll():
            job.kill_rank(1)
        hold.unlink()
        if job.wait() != 0 or job.stdout != "holding\ntotal 46\n":
            return False, f"{where}, exit code {job.wait(0)} and {job.stdout!r}: {job.stderr[-400:]}"
    return True, "the mappings were shared, also on a replay"


main(test)
