#!/usr/bin/env -S python3 -B
# Bug V2.
"""A line may announce another rank's writes to an outside reader. Those that were closed or synced must be there.
Those that were only flushed need not, since they are not under stock MPICH on two nodes."""
from harness import main
from two_nodes import is_whole_at_announcement, need_mounts


def test(folder):
    cases = [(is_stock, way, medium) for is_stock in (True, False) for way in ("close", "fsync") for medium in ("log", "stdout")]
    flushed = [(True, "flush", "log"), (True, "flush", "stdout")]
    short = [case for case in cases + flushed if not is_whole_at_announcement(folder, *case)]
    return short == flushed, f"the file was short for (stock, way, medium) in {short}"


need_mounts()
main(test)
