#!/usr/bin/env python3
# Bug K13.
"""One bit flips in a holder's copy of a suspended job. The other holder is lost, and its replacement finds the damage.
The copy must be replaced, so that the job can go on from it alone."""
import sys
import time

sys.dont_write_bytecode = True
from rig import main, need, within

OFFSET = 100_000


def scenario(pool):
    pool.found(6, slots=1)
    job = pool.run(1, 10**9, 20000, "mem=2", options=["--checkpoint-every", "6s"])
    job.await_saved(1)
    need("the suspension", lambda: pool.ask("suspend", 1).returncode == 0)
    time.sleep(3)
    host = job.places()[0][0]
    damaged, other = sorted(job.copysets()[0] - {host})
    sound = {path: path.read_bytes() for path in (pool.folder / damaged).glob("parcels/1-*") if path.stat().st_size > OFFSET}
    assert sound
    for path, image in sound.items():
        path.write_bytes(image[:OFFSET] + bytes([image[OFFSET] ^ 1]) + image[OFFSET + 1:])
    pool.destroy(other)
    if not within(60, lambda: any(path.exists() and path.read_bytes() == image for path, image in sound.items())):
        return False, "the damaged copy stays"
    for path in set(pool.folder.glob("m*/parcels/1-*")) - set((pool.folder / damaged).glob("parcels/1-*")):
        path.unlink()
    need("five live coordinators", lambda: set(pool.seats()) == set(pool.alive))
    pool.destroy(host)
    need("the resumption", lambda: pool.ask("resume", 1).returncode == 0)
    lines = job.lines()
    return within(90, lambda: job.lines() > lines + 50), f"with only the replaced copy, the job is {pool.job()}"


main(scenario)
