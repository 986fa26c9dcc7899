#!/usr/bin/env python3
# Bug M346.
"""A replay from the start must go on if a command empties a status file that the rank has written since, and will again."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, socket, sys, time
os.system(f"{sys.argv[1]}; echo starting > status")
bar = socket.socket(socket.AF_UNIX)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
while not os.path.exists("go"):
    with open("status", "w") as file: file.write("running")
    print("holding", flush=True)
    time.sleep(0.1)
with open("status", "w") as file: file.write("done")
mpi.MPI_Finalize()
"""


def test(folder):
    ((cwd := fresh(folder, "run")) / "model.py").write_text(PROGRAM)
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", os.environ.get("FIRST", "true"))
    job.until("it has written twice", lambda: job.stdout.count("holding") > 1)
    job.kill_rank(0)
    (cwd / "go").touch()
    return (job.wait(), (cwd / "status").read_text()) == (0, "done"), f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
