#!/usr/bin/env python3
# Bug M330.
"""After a child that has changed nothing, `restart` must go on although the launcher's output lies in the job's directory."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
def wait_while(name):
    while os.path.exists(name):
        time.sleep(0.02), mpi.MPI_Barrier(0x44000000)
mpi.MPI_Init(None, None)
wait_while("before")
print(subprocess.check_output(["uname"], text=True), flush=True)
wait_while("after")
mpi.MPI_Finalize()
"""


def test(folder):
    cwd = fresh(folder, "run")
    (cwd / "before").touch(), (cwd / "after").touch()
    events, out = fresh(cwd, "logs") / "events", cwd / "out"
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s", "--events", events
    with open(out, "w") as stdout, open(cwd / "err", "w") as stderr:
        job = subprocess.Popen([HOLDFAST, "run", "-n", "1", "--machines", "3", *options, sys.executable, "-c", PROGRAM],
                               cwd=cwd, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, start_new_session=True)
    cleanups.append(lambda: stop(job))
    wait_for("a set", lambda: events.exists() and '"archived"' in events.read_text())
    (cwd / "before").unlink()
    wait_for("the child's line", lambda: "Linux" in out.read_text())
    stop(job)
    (cwd / "after").unlink()
    with open(cwd / "again", "w") as log:
        print("a batch script's first line", file=log, flush=True)
        code = subprocess.call([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, stdout=log, stderr=log, timeout=60)
    return code == 0, f"`restart` exited with {code}: {(cwd / 'again').read_text()[-300:]!r}"


main(test)
