#!/usr/bin/env -S python3 -B
# Bug M53.
"""Ranks fill one file in stripes while each has a forked child that leaves it alone. Each write must keep its place, also in a replay."""
import sys

from harness import Job, fresh, main

PROGRAM = """import ctypes, os, time
mpi, rank = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), int(os.environ["PMI_RANK"])  # import mpi4py
mpi.MPI_Init(None, None)
for turn in range(2):
    if turn == rank:
        file, (reader, writer) = os.open("data", os.O_WRONLY | os.O_CREAT), os.pipe()
        if os.fork() == 0:
            os.read(reader, 1), os._exit(0)
    mpi.MPI_Barrier(0x44000000)
for step in range(300):
    mpi.MPI_Barrier(0x44000000), os.lseek(file, 2 * step + rank, 0), os.write(file, b"%d" % rank)
    while step == 150 and os.path.exists("hold"):
        time.sleep(0.02)
os.write(writer, b"."), os.wait(), mpi.MPI_Finalize()
"""


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job, data = Job(hold.parent, "-n", 2, "--machines", 3, sys.executable, "-c", PROGRAM), hold.parent / "data"
    job.until("it holds", lambda: data.exists() and data.stat().st_size >= 302)
    job.kill_rank(0), hold.unlink()
    return (job.wait(), data.read_text()) == (0, "01" * 300), f"{data.read_text()!r}: {job.last_words()}"


main(test)
