#!/usr/bin/env python3
# Bug O102.
"""An agent of an earlier release was killed when it had deleted an ended job's files, and its history still lacked that end.
Such a folder is made here from a live one. This release must take it."""
import shutil
import sys

sys.dont_write_bytecode = True
from rig import HERE, main, need, sh


def scenario(pool):
    name = pool.wire()
    sh("tar", "-xJf", HERE.parents[1] / "golden/format-5/data-folders.tar.xz", "--no-same-owner", "--strip-components=1", "-C", pool.folder, f"live/{name}")
    for part in "records", "parcels", "staged":
        shutil.rmtree(pool.folder / name / part)
    pool.start(name)
    need("the agent's verdict", lambda: pool.agents[name].poll() is not None or pool.ask("status").stdout)
    return pool.agents[name].poll() is None, (pool.folder / f"{name}.log").read_text().strip()


main(scenario)
