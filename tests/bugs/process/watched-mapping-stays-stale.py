#!/usr/bin/env -S python3 -B
# Bug M40.
"""A rank that only watches its mapping does not see another's write, as under stock MPICH on two nodes. After a message it must.
Nor does getcwd follow another node's rename there (M473), so a thread without MPI may give either name."""
from harness import main
from two_nodes import need_mounts, printed


def test(folder):
    found = [printed(folder, is_stock, case) for case in ("watch", "getcwd") for is_stock in (True, False)]
    is_as_stock = found[:3] == [(0, ["stale", "current"]), (0, ["stale", "current"]), (0, ["old"])]
    return is_as_stock and found[3] in ((0, ["old"]), (0, ["new"])), f"stock MPICH and Holdfast give {found}"


need_mounts()
main(test)
