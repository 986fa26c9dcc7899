#!/usr/bin/env python3
# Bug Y3.
"""A machine starts from a copy of a living one's data folder, under the same name. It must join as another disk, and the original
must keep its own."""
import shutil
import sys

sys.dont_write_bytecode = True
from loopback import Pool, main, need


def test():
    with Pool(3) as pool:
        original, clone = pool.folder / "m0/disk", pool.folder / "clone/disk"
        before = original.read_bytes()
        clone.parent.mkdir(mode=0o700)
        shutil.copy(original, clone)
        pool.address["clone"] = pool.address["m0"].replace(".1:", ".9:")
        pool.start("clone", called="m0")
        need("both to be members", lambda: len(pool.status().get("machines", [])) == 4, 180, 0.5)
        if original.read_bytes() != before:
            return False, "the clone has evicted the original, which has joined again as another disk"
        return clone.read_bytes() != before, "both are members, and the original has kept its disk"


main(test)
