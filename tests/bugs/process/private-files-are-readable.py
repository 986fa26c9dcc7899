#!/usr/bin/env python3
# Bug M542.
"""A `umask` holds for `O_TMPFILE`, and also if it is set before the process joins the job. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, sys
os.umask(0o077) if sys.argv[1] == "own" else os.umask(os.umask(0))
open("early", "w").close()
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
open("late", "w").close()
os.system("touch command")
print("result", sum(os.stat(name).st_mode & 0o77 for name in ("early", "late", "command")), flush=True)
mpi.MPI_Finalize()
"""


def test(folder):
    os.umask(0o022)
    own, scripts = fresh(folder, "own"), fresh(folder, "script")
    for place in own, scripts:
        (place / "model.py").write_text(PROGRAM)
    (scripts / "run.sh").write_text(f"#!/bin/sh\numask 077\nexec {PYTHON} model.py script\n")
    (scripts / "run.sh").chmod(0o755)
    jobs = {"own": Job(own, "-n", 1, PYTHON, "model.py", "own"), "script": Job(scripts, "-n", 1, "./run.sh")}
    for job in jobs.values():
        job.wait()
    results = verdict(jobs, dict.fromkeys(jobs, 0)), undisturbed(folder, 1, {"masked-nameless": 0}, build(folder, "kernel_state.c", "-pthread"))
    return all(holds for holds, _ in results), "; ".join(line for _, line in results)


main(test)
