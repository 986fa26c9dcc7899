#!/usr/bin/env python3
# Bug M460. Expected to fail.
"""A rank that writes a large mapped file under a lock must not have all of it read again at each lock."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
SIZE, LOCKS = 4 << 20, 20
PROGRAM = f"""import ctypes, fcntl, mmap, os, time
(mpi := ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)).MPI_Init(None, None)
file = open("table", "r+b", 0)
table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
for _ in range({LOCKS}):
    fcntl.flock(file, fcntl.LOCK_EX)
    os.pwrite(file.fileno(), bytes([table[0] + 1]), 0)
    fcntl.flock(file, fcntl.LOCK_UN)
print("done", flush=True)
while os.path.exists("table"): time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    if not Path("/proc/self/io").exists():
        print("skipped: this kernel does not count what a process reads")
        sys.exit(77)
    (table := fresh(folder, "run") / "table").write_bytes(bytes(SIZE))
    job = Job(table.parent, "-n", 1, "--machines", 2, "--checkpoint-every", "600s", PYTHON, "-c", PROGRAM)
    job.until("it is done", lambda: "done" in job.stdout)
    copies = int(Path(f"/proc/{job.process.pid}/io").read_text().split()[1]) // SIZE
    table.unlink()
    return job.wait() == 0 and copies < LOCKS, f"exit code {job.wait(0)}; copies read for {LOCKS} locks: {copies}"


main(test)
