#!/usr/bin/env python3
# Bug M301.
"""A lock on a large mapped input must not have all of it read again, but must bring what another program has written."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
SIZE, LOCKS = 4 << 20, 50
PROGRAM = f"""import ctypes, fcntl, mmap, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
file = open("table", "rb")
table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
def look():
    fcntl.flock(file, fcntl.LOCK_SH)
    byte = table[-1]
    fcntl.flock(file, fcntl.LOCK_UN)
    return byte
print("mapped", flush=True)
while not os.path.exists("go"): time.sleep(0.01)
print("sum", sum(look() for _ in range({LOCKS})), flush=True)
while not look(): time.sleep(0.01)
mpi.MPI_Finalize()
"""


def test(folder):
    if not Path("/proc/self/io").exists():
        print("skipped: this kernel does not count what a process reads")
        sys.exit(77)
    (table := fresh(folder, "run") / "table").write_bytes(bytes(SIZE))
    os.utime(table, (0, 0))
    job = Job(table.parent, "-n", 1, "--machines", 2, "--checkpoint-every", "600s", PYTHON, "-c", PROGRAM)

    def read_by(word):
        job.until(f"it says {word}", lambda: word in job.stdout)
        return int(Path(f"/proc/{job.process.pid}/io").read_text().split()[1])

    before = read_by("mapped")
    (job.cwd / "go").touch()
    copies = (read_by("sum") - before) // SIZE
    with open(table, "r+b") as file:
        os.pwrite(file.fileno(), b"1", SIZE - 1)
    return job.wait() == 0 and copies < LOCKS / 2, f"exit code {job.wait(0)}; copies read for {LOCKS} locks: {copies}"


main(test)
