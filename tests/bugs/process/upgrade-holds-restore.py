#!/usr/bin/env python3
# Bug R300.
"""An installed file changes on all machines while a job runs. Its rank must be restored from a later checkpoint, or if it has read both versions."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, sys, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
table = os.environ["HOLDFAST_LOCAL_PATHS"] + "/table"
def show(): print(open(table).read(), flush=True)
def wait_for(name):
    while not os.path.exists(name): mpi.MPI_Barrier(0x44000000), time.sleep(0.02)
mpi.MPI_Init(None, None)
show()
wait_for("again")
show()
wait_for("go")
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for how, period in [("saved", "300ms"), ("reread", "2s")]:
        (table := fresh(folder, f"{how}-data") / "table").write_text("old")
        job = Job(fresh(folder, how), "-n", 1, "--machines", 3, "--checkpoint-every", period, PYTHON, "-c", PROGRAM,
                  env={"HOLDFAST_LOCAL_PATHS": str(table.parent)})

        def await_checkpoints():
            count = len(job.events("saved", rank=0))
            job.until("later checkpoints", lambda: len(job.events("saved", rank=0)) >= count + 3)

        job.until("it has read", lambda: "old" in job.stdout)
        await_checkpoints()
        table.write_text("newer")
        if how == "saved":
            await_checkpoints()
        else:
            (job.cwd / "again").touch()
            job.until("it has read again", lambda: "newer" in job.stdout)
        old = job.where(0)
        os.kill(old["pid"], signal.SIGKILL)
        job.until("a restore or a refusal", lambda: job.where(0)["epoch"] > old["epoch"] or "is not the one" in job.stderr)
        (job.cwd / "again").touch(), (job.cwd / "go").touch()
        if "is not the one" in job.stderr or (job.wait(), job.stdout) != (0, "old\nnewer\n"):
            wrong.append(f"{how}: {job.stdout!r} ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "the rank was restored each time"


main(test)
