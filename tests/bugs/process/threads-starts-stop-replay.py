#!/usr/bin/env python3
# Bug M420.
"""A replay must go on although two threads start their second children in another order."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, time
from concurrent.futures import ThreadPoolExecutor
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def convert(name, when):
    with open(name, "w") as file:
        subprocess.run(f"sleep 0.2; test -e __pycache__/replay {when} sleep 1", shell=True)
        subprocess.run(["echo", name], stdout=file)
with ThreadPoolExecutor(2) as pool:
    list(pool.map(convert, "ab", ["&&", "||"]))
open("holding", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM)
    job.until("it holds", (job.cwd / "holding").exists)
    job.mark_replay()
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(10), *((job.cwd / name).read_text() for name in "ab")
    return found == (0, "a\n", "b\n"), f"it gave {found}: {job.last_words()}"


main(test)
