#!/usr/bin/env python3
# Bug T14. Expected to fail.
"""A job is launched while one machine's mount of its directory hangs. That machine's rank must go elsewhere, as a lost one does after 30 s."""
import os
import shutil
import signal
import sys

sys.dont_write_bytecode = True
from rig import main, need


def scenario(pool):
    (directory := pool.folder / "job").mkdir()
    pool.found(3, slots=1)
    sick = pool.add(wrapper=["sh", "-c", f'bindfs -o attr_timeout=0,entry_timeout=0 {directory} {directory} && exec "$@"', "sh"])
    need("four coordinators", lambda: len(pool.seats()) == 4)
    server, = pool.named(sick, "bindfs")
    os.kill(server, signal.SIGSTOP)
    job = pool.run(4, 10**9, 50000, directory=directory)
    return job.moves(45), f"the job is {pool.job()}, with its ranks on {job.places()}"


if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
    sys.exit(77)
main(scenario)
