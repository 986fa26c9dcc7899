#!/usr/bin/env -S python3 -B
# Bug L24.
"""Ranks read an input in large pieces at odd places, and it is then overwritten. Replays must get the old bytes: from the launcher
that has read them, and from the next."""
import random
import sys
import zlib

from harness import Job, Pool, fresh, main

SIZE = 21_000_001
READS = [(0, 1 << 20), (5, 9_000_000), (9_000_005, 70_000), (9_070_005, 2_000_000), (3 << 20, 3 << 20), (SIZE - 1_100_000, 1 << 22),
         (SIZE - 9, 1 << 22), (SIZE + 9, 1 << 22)]
PROGRAM = f"""import ctypes, os, time, zlib
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
file = os.open("input", os.O_RDONLY)
sums = [zlib.crc32(os.pread(file, length, offset)) for offset, length in {READS}]
mpi.MPI_Barrier(0x44000000), open("read", "w").close()
while not os.path.exists("end"): time.sleep(0.02)
print(sums), mpi.MPI_Finalize()
"""


def test(folder):
    cwd, pool, old = fresh(folder, "run"), Pool(folder, machines=3, slots=1), random.randbytes(SIZE)
    (cwd / "input").write_bytes(old)
    job = Job(cwd, "-n", 2, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM, pool=pool)
    job.until("both have read", (cwd / "read").exists)
    (cwd / "input").write_bytes(bytes(SIZE))
    job.kill_rank(0), job.until_event("caught_up"), job.attach(pool), job.kill_rank(1)
    (cwd / "end").touch()
    found = job.wait(), job.stdout
    return found == (0, 2 * f"{[zlib.crc32(old[offset:offset + length]) for offset, length in READS]}\n"), f"it gave {found}"


main(test)
