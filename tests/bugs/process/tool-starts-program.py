#!/usr/bin/env python3
# Bug R41.
"""A tool may start the program, also one that is first known by MPI_Init, and the rank must outlast a loss."""
import shutil
import sys

sys.dont_write_bytecode = True
from harness import main
from wrapping import OUTPUT, PYTHON, run_all

TOOLS = ["env A=1", "time -o times", "timeout 99", "flock lock", "nohup", "strace -f -o /dev/null -e trace=none", "gdb -batch -ex run --args"]
CASES = {"xargs": (["xargs", "-a", "/dev/null"], {}, "replay")}
for tool in (words for words in map(str.split, TOOLS) if shutil.which(words[0])):
    # The debugger prints process ids, which no replay repeats.
    is_quiet = tool[0] != "gdb"
    CASES[tool[0]] = (tool, {"stdout": OUTPUT if is_quiet else None}, "replay" if is_quiet else None)
    CASES[tool[0] + "-hidden"] = ([*tool, PYTHON, "hidden.py"], {"stdout": None, "log": OUTPUT}, "restore" if is_quiet else None)
main(lambda folder: run_all(folder, CASES))
