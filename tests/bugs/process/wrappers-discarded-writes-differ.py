#!/usr/bin/env -S python3 -B
# Bug M12.
"""A wrapper's shell logs a word, and passes it to the MPI program. A replay goes on only if it logs the same."""
import sys

from harness import Job, fresh, main

WRAPPER = "import subprocess, sys; sys.exit(subprocess.run(sys.argv[1], shell=True).returncode)"
PROGRAM = """import ctypes, os, socket, sys, time
kept = socket.socket()  # It bars checkpoints.
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
open("holding", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
print(sys.argv[1] + "\\n" == open("log").read())
mpi.MPI_Finalize()
"""


def run(folder, name, word):
    (hold := fresh(folder, name) / "hold").touch()
    (hold.parent / "solver.py").write_text(PROGRAM)
    line = f"word={word}; echo $word >> log; {sys.executable} solver.py $word"
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", WRAPPER, line)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    return job.wait(), job.stdout, "has not repeated the bytes" in job.stderr


def test(folder):
    found = run(folder, "same", "one"), run(folder, "other", "$(date +%N)")
    return found == ((0, "True\n", False), (1, "", True)), f"it gave {found}"


main(test)
