#!/usr/bin/env python3
# Bug M340.
"""The pwrite of a child without an environment must arrive, although its rank is at the file's end. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (data := fresh(folder, "run") / "data").write_text("----")
    job = Job(data.parent, "-n", 1, sys.executable, HERE / "uses_file_by_position.py", "end", "os.pwrite(file, b'1', 0)", "bare")
    found = job.wait(), data.read_text()
    return found == (0, "1---"), f"it gave {found}"


main(test)
