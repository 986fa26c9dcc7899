"""Runs a Python program with an `asyncio` loop on a second thread, as zarr has, through the loss of its rank."""
import sys

from harness import Job, fresh, main, wait_for

PROGRAM = """
import asyncio, ctypes, os, threading, time, uuid
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)

def work():
    %s

def is_over():
    own, anys = ctypes.c_int(os.path.exists("end")), ctypes.c_int()
    mpi.MPI_Allreduce(ctypes.byref(own), ctypes.byref(anys), 1, 0x4c000405, 0x58000001, 0x44000000)  # MPI_INT, MPI_MAX
    return anys.value

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
while not is_over():
    asyncio.run_coroutine_threadsafe(asyncio.to_thread(work), loop).result()
    mpi.MPI_Barrier(0x44000000)
    print("step", flush=True)
mpi.MPI_Finalize()
"""


def check(work):
    def test(folder):
        job = Job(fresh(folder, "job"), "-n", 2, "--machines", 3, "--checkpoint-every", "1s", sys.executable, "-c", PROGRAM % work)
        job.until("a step", lambda: job.stdout)
        saves = len(job.events("saved", rank=0))
        job.until("two checkpoints", lambda: len(job.events("saved", rank=0)) > saves + 1 or "cannot be" in job.stderr)
        steps = len(job.stdout)
        job.until("more steps", lambda: len(job.stdout) > steps + 50)
        job.kill_rank(0)
        (job.cwd / "end").touch()
        wait_for("the end", lambda: job.process.poll() is not None or job.events("warning"))
        return not job.events("warning") and job.wait() == 0, f"the warnings are {job.events('warning')}"

    main(test)
