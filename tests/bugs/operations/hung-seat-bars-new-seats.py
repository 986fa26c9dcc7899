#!/usr/bin/env python3
# Bug T100.
"""The disk of the coordinator with the lowest address hangs, but its etcd still answers. A spare must take its seat."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within


def scenario(pool):
    memory, device = pool.folder / "memory", pool.folder / "device"
    pool.tmpfs(memory, "2g")
    for below, root, size in (memory, device, "2G"), (device, pool.folder / "m0", "900M"):
        root.mkdir()
        sh("mkfs.ext4", "-q", "-E", "lazy_journal_init=1,assume_storage_prezeroed=1", below / "image", size)
        sh("mount", "-o", "loop", below / "image", root)
        pool.mounts.append(root)
    pool.found(5, slots=1, options=["--patience", "10s"])
    need("five coordinators", lambda: len(pool.seats()) == 5)
    spare = pool.add()
    need("the spare", lambda: len(pool.machines()) == 6)
    sh("fsfreeze", "-f", device)
    try:
        # Its etcd hangs only once it has something to write.
        others = [spare, pool.add()]
        need("m0 to resign", lambda: (seats := pool.seats()) and "m0" not in seats, 120)
        # An invitation lapses after 30 s.
        return within(27, lambda: set(others) & set(pool.seats())), f"the seats are {pool.seats()}"
    finally:
        sh("fsfreeze", "-u", device)


main(scenario)
