#!/usr/bin/env -S python3 -B
# Bug O185. Expected to fail.
"""The first coordinator's agent is killed as it begins the upgraded pool's era, and is started again on its disk.
The pool must come up by itself. With --control it is killed once all coordinators serve."""
import sys
import time

from rig import HERE, Missed, main, need, sh, within


def scenario(pool):
    names = [pool.wire() for _ in range(3)]
    sh("tar", "-xJf", HERE.parents[1] / "golden/format-6/data-folders.tar.xz", "--no-same-owner", "--strip-components=1", "-C", pool.folder, "idle")
    for name in names:
        pool.start(name)
    deadline = time.time() + 60
    old, new = pool.folder / "m0/history.format-6", pool.folder / "m0/history"
    while not old.exists() or old.samefile(new):
        if time.time() > deadline:
            raise Missed("no new era has begun")
        time.sleep(0.002)
    if "--control" in sys.argv:
        need("all coordinators", lambda: len(pool.seats()) == 3)
    pool.crash("m0")
    pool.start("m0")
    is_up = within(40, lambda: pool.status()["majority"] and len(pool.seats()) == 3)
    if pool.agents["m0"].poll() is not None:
        raise Missed("the agent has not started again")
    return is_up, " | ".join(pool.ask("status").stderr.splitlines())


main(scenario)
