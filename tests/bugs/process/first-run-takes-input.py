#!/usr/bin/env python3
# Bug E102.
"""A script's Python that reads its input before it is known to use MPI gets the same in its second run."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import script

MAIN = """import ctypes, sys
numbers = [int(sys.stdin.readline())]
mpi = ctypes.CDLL("libmpich.so.12")
mpi.MPI_Init(None, None)
print(sum(numbers + [int(line) for line in sys.stdin]))
mpi.MPI_Finalize()
"""


def test(folder):
    (deck := folder / "deck").write_text("1\n" * 20000)
    (folder / "main.py").write_text(MAIN)
    command, found = f"{sys.executable} ../main.py", []
    with deck.open() as file, subprocess.Popen(["cat", deck], stdout=subprocess.PIPE) as pipe:
        ways = [(command, file), (command, pipe.stdout), (f"cat ../deck | {command}", subprocess.DEVNULL)]
        for index, (text, stdin) in enumerate(ways):
            job = Job(cwd := fresh(folder, f"run{index}"), "-n", 1, script(cwd, text), stdin=stdin)
            found.append((job.wait(), job.stdout))
    return found == [(0, "20000\n")] * 3, f"the codes and sums are {found}"


main(test)
