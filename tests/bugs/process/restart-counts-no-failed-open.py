#!/usr/bin/env -S python3 -B
# Bug L40.
"""An open of a command's or child's fails for lack of descriptors, and another program's follows. That must not pass for the job's."""
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, stop

PROGRAM = """import ctypes, os, subprocess, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def until(name):
    while not os.path.exists(name): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
until("../go")
text = "printf 1 >> {0}-own; printf 1 >> {0}-shared; (ulimit -n 3; printf 2 >> {0}-shared) 2> /dev/null; touch {0}-own ../{0};" \\
       "until [ -e ../{0}-on ]; do sleep 0.02; done"
os.system(text.format("command"))
subprocess.run(text.format("child"), shell=True)
print("done", flush=True)
until("../end")
"""


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    options = "--machines", 3, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, *options, sys.executable, "-c", PROGRAM)
    job.until_event("archived")
    (folder / "go").touch()
    for kind in "command", "child":
        job.until(f"the {kind}'s open has failed", (folder / kind).exists)
        with open(cwd / f"{kind}-shared", "a") as file:
            file.write("x")
        (folder / f"{kind}-on").touch()
    job.until("both have ended", lambda: job.stdout)
    stop(job.process)
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    named = {path.name: path.read_text() for path in cwd.glob("c*") if str(path) in again.stderr}
    return (again.returncode, named) == (1, {"command-shared": "1x", "child-shared": "1x"}), f"{named}: {again.stderr}"


main(test)
