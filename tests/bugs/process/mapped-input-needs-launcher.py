#!/usr/bin/env python3
# Bug M133.
"""A job that has mapped an input, and only passes messages, must run on while its launcher is silent."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, subprocess, sys, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
with open("input", "rb") as file: table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
if "command" in sys.argv: os.system("cat input > /dev/null")
if "child" in sys.argv: subprocess.run("true")
mpi.MPI_Barrier(0x44000000)
print("mapped", flush=True)
for step in range(100000):
    mpi.MPI_Barrier(0x44000000)
    ctypes.CDLL(None).prctl(15, str(step).encode())  # its name shows how far it is
    time.sleep(0.01)
"""


def test(folder):
    (cwd := fresh(folder, "run")).joinpath("input").write_text("1")
    job = Job(cwd, "-n", 2, PYTHON, "-c", PROGRAM, *sys.argv[1:], pool=Pool(folder, machines=3, slots=1))
    name = Path(f"/proc/{job.where(0)['pid']}/comm")
    job.until("it steps", lambda: job.stdout.count("mapped") == 2 and name.read_text().strip().isdigit())
    job.process.kill()
    job.wait()
    first, deadline = int(name.read_text()), time.time() + 5
    while (steps := int(name.read_text()) - first) < 10 and time.time() < deadline:
        time.sleep(0.02)
    return steps >= 10, f"it made {steps} steps without its launcher"


main(test)
