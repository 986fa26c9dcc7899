#!/usr/bin/env python3
# Bug M761.
"""A rank that moves to a machine with a higher nice value and a lower hard limit must be told its own, and may go on from those.
With the argument "lost", it replays there from its start."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, fresh, main, wait_for

PROGRAM = """import ctypes, os, resource, threading, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
resource.setrlimit(resource.RLIMIT_MEMLOCK, (16384, 32768))
first = os.nice(1)
open("holding" + os.environ["HOLDFAST_RANK"], "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
found = [os.nice(0) - first, os.nice(1) - first, resource.getrlimit(resource.RLIMIT_MEMLOCK)]
thread = threading.Thread(target=lambda: found.append(os.nice(0) - first))
thread.start(), thread.join()
resource.setrlimit(resource.RLIMIT_MEMLOCK, (32768, 32768))
print(*found, resource.getrlimit(resource.RLIMIT_MEMLOCK))
mpi.MPI_Finalize()
"""


def test(folder):
    pool = Pool(folder, 3, 1, setup=lambda index: "ulimit -l 4 && renice -n 19 $$" if index == 3 else "true")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 3, *["--checkpoint-every", "600s"] * ("lost" in sys.argv), sys.executable, "-c", PROGRAM, pool=pool)
    job.until("it holds", (job.cwd / "holding0").exists)
    pool.add()
    wait_for("the strict machine", lambda: len(pool.status().get("machines", [])) == 4)
    if "lost" in sys.argv:
        pool.crash(job.where(0)["machine"])
        job.until_event("restored", rank=0, machine="m3", checkpoint=0)
    else:
        pool.move(job, 0)
    machine = job.where(0)["machine"]
    hold.unlink()
    found = job.wait(), machine, job.stdout
    return found == (0, "m3", "0 1 (16384, 32768) 1 (32768, 32768)\n" * 3), f"it gave {found}: {job.last_words()}"


main(test)
