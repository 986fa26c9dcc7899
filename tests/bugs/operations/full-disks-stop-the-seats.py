#!/usr/bin/env python3
# Bug S843.
"""Another program fills the disks of three of four seats, and the fourth machine is destroyed. Its rank must be restored."""
import sys
from contextlib import suppress

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within

FULL = ["m0", "m1", "m2"]


def scenario(pool):
    def fill():
        for name in FULL:
            with suppress(OSError), open(pool.folder / name / "ballast", "ab", buffering=0) as ballast:
                while True:
                    ballast.write(bytes(1 << 20))

    def etcds():
        return [pool.named(name, "etcd") for name in FULL]

    for name in FULL:
        pool.tmpfs(pool.folder / name, "400m")
    pool.found(4, slots=1)
    job = pool.run(4, 1000000, 10000, options=OFTEN)
    job.await_saved(4)
    need("four seats", lambda: len(pool.seats()) == 4)
    before = etcds()
    need("a pause", lambda: fill() or pool.job()[0] == "paused")
    # Each entry is as large as its job's arguments, so etcd's file must grow.
    for _ in range(3):
        pool.run(1, 1, 0, "x" * 30000, options=["--detach"]).wait(5)
    pool.destroy("m3")
    is_restored = within(30, lambda: fill() or job.events("restored"))
    return bool(is_restored) and etcds() == before, f"etcd ran as {before}, and now as {etcds()}; the job is {pool.job()}"


main(scenario)
