#!/usr/bin/env python3
# Bug K10.
"""A newcomer's mount of the program's folder hangs. It runs no rank, and becomes a holder. The job must go on being saved."""
import os
import shutil
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within


def scenario(pool):
    (shared := pool.folder / "shared").mkdir()
    shutil.copy(pool.build(), shared)
    pool.found(3, slots=1)
    job = pool.run(1, 10**9, 50000, program="shared/ticker", options=OFTEN, directory=shared)
    job.await_saved(1)
    holder = min(job.copysets()[0] - {job.places()[0][0]})
    mount = (f"bindfs -f -o attr_timeout=0,entry_timeout=0 {shared} {shared} & "
             f'until mountpoint -q {shared}; do sleep 0.1; done; kill -STOP $!; exec "$@"')
    pool.slots = 0
    newcomer = pool.add(wrapper=["sh", "-c", mount, "sh"])
    need("four coordinators", lambda: len(pool.seats()) == 4)
    pool.destroy(holder)
    is_saved = within(60, lambda: sum(newcomer in event["holders"] for event in job.events("saved")) > 2)
    return is_saved, f"the last checkpoint is on {job.events('saved')[-1]['holders']}"


if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
    sys.exit(77)
main(scenario)
