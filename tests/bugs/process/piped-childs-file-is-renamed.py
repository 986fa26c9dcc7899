#!/usr/bin/env -S python3 -B
# Bug M334. Expected to fail.
"""On a machine that cannot write it, a child's output must reach a file that another thread has closed, and a command has renamed."""
import sys

from harness import HERE, Job, Pool, fresh, main
from lost_parent import outcome


def test(folder):
    cwd = fresh(folder, "run")
    pool = Pool(folder, 3, 1, setup=lambda _: f"mount --bind -o ro {cwd} {cwd}")
    found = outcome(Job(cwd, "-n", 1, sys.executable, "-B", HERE / "moves_childs_output.py", "other_closer", pool=pool))
    return found == (0, "", "late", ""), f"it gave {found}"


main(test)
