#!/usr/bin/env python3
# Bug H7.
"""In a pool of eight, the disks of three coordinators fill up, 15 s apart. Five machines have room, so the job must go on."""
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import main, note, within


def scenario(pool):
    for _ in range(8):
        pool.tmpfs(pool.folder / pool.wire(), "200m")
    pool.found(8)
    job = pool.run(6, 100000, 10000, options=["--checkpoint-every", "300ms"])
    job.await_saved(6)
    for name in pool.seats()[:3]:
        subprocess.run(["dd", "if=/dev/zero", f"of={pool.folder / name}/ballast", "bs=1M"], capture_output=True)
        time.sleep(15)
        note(f"{name} has been full for 15 s; the seats are", pool.seats())
    if not within(25, lambda: not job.moves(5)):
        return True, "the job goes on"
    pool.add()
    pool.add()
    if job.moves(25):
        return True, "the job goes on"
    return False, f"three disks are full, seven have room, and the job is {pool.job()}"


main(scenario)
