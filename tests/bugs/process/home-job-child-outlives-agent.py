#!/usr/bin/env python3
# Bug X310.
"""In the home folder, a child that outlives the job's local pool still writes in a subfolder. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

# It makes files all through the agent's end, so that one of its calls is likely to be under way then.
CHILD = """import os, time
end = time.time() + 60
while not os.path.exists("go") and time.time() < end:
    open("out/draft", "w").close()
os.rename("out/draft", "out/left")
"""
PROGRAM = f"""import ctypes, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.Popen([sys.executable, "-c", {CHILD!r}], start_new_session=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
mpi.MPI_Finalize()
"""


def test(folder):
    out = fresh(home := fresh(folder, "home"), "out")
    job = Job(home, "--allow-write", home, "-n", 1, sys.executable, "-c", PROGRAM, env={"HOME": str(home)})
    code = job.wait()
    wait_for("the child's draft", (out / "draft").exists)
    (home / "go").touch()
    deadline = time.time() + 30
    while not (out / "left").exists() and time.time() < deadline:
        time.sleep(0.05)
    return code == 0 and (out / "left").exists(), f"exit code {code}, and the files {os.listdir(out)}"


main(test)
