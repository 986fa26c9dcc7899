#!/usr/bin/env python3
# Bug I40.
"""A Python rank that has made a multiprocessing.Value must be saved."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, fresh, main

SOURCE = """
import ctypes, multiprocessing, os, time
mpi = ctypes.CDLL("libmpi.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
counter = multiprocessing.Value("i", 7)
print("begun", flush=True)
while not os.path.exists("end"):
    time.sleep(0.02)
    mpi.MPI_Barrier(0x44000000)
print(counter.value)
mpi.MPI_Finalize()
"""


def test(folder):
    work = fresh(folder, "job")
    (work / "model.py").write_text(SOURCE)
    job = Job(work, "-n", 1, "--checkpoint-every", "1s", "/usr/bin/python3", "model.py", pool=Pool(folder, 3, 2))
    job.until("the value", lambda: job.stdout)
    before = len(job.events("saved"))
    job.until("checkpoints or a refusal", lambda: len(job.events("saved")) > before + 1 or "POSIX shared memory" in job.stderr)
    if "POSIX shared memory" in job.stderr:
        return False, job.last_words()
    job.kill_rank(0)
    (work / "end").touch()
    code, got = job.wait(120), job.stdout.split()
    return (code, got) == (0, ["begun", "7"]), f"code {code} and {got} after a restore"


main(test)
