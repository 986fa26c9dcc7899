#!/usr/bin/env -S python3 -B
# Bug M53.
"""A rank and a child that write one log as fast as they can must each leave all their lines there."""
import sys

from harness import Job, fresh, main

PROGRAM = """import concurrent.futures, ctypes, os, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = open("log", "wb", 0)
def start():
    return subprocess.Popen([sys.executable, "-uc", "import os, time\\nfor n in range(3000): os.write(1, b'c%d ' % n), time.sleep(1e-5)"],
                            stdout=log)
child = concurrent.futures.ThreadPoolExecutor().submit(start).result() if sys.argv[1] == "thread" else start()
count = 0
while child.poll() is None:
    log.write(b"r%d " % count)
    count += 1
print(count)
mpi.MPI_Finalize()
"""


def test(folder):
    for way in ("own", "thread"):
        job = Job(fresh(folder, way), "-n", 1, sys.executable, "-c", PROGRAM, way)
        if job.wait() != 0:
            return False, f"{way}: {job.last_words()}"
        words = sorted((job.cwd / "log").read_text().split(), key=lambda word: word[0])
        if words != [f"c{n}" for n in range(3000)] + [f"r{n}" for n in range(int(job.stdout))]:
            return False, f"{way}: the log is garbled"
    return True, ""


main(test)
