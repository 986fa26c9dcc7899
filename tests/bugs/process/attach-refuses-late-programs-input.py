#!/usr/bin/env python3
# Bug E145.
"""`attach` must take the job's piped input from its start, even if a script's Python has read some before MPI_Init."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import script

MAIN = """import ctypes, os, time
lines = os.read(0, 2)
mpi = ctypes.CDLL("libmpich.so.12")
mpi.MPI_Init(None, None)
open("holding", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
print(len((lines + os.read(0, 99)).split()))
mpi.MPI_Finalize()
"""


def pipe():
    reader, writer = os.pipe()
    os.write(writer, b"1\n2\n3\n")
    os.close(writer)
    return reader


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    (cwd / "main.py").write_text(MAIN)
    job = Job(cwd, "-n", 1, script(cwd, f"exec {sys.executable} main.py"), pool=pool, stdin=pipe())
    job.until("it holds", (cwd / "holding").exists)
    job.process.terminate()
    job.process.wait()
    (cwd / "go").touch()
    command = [HOLDFAST, "attach", "--pool", pool.addresses(), "1"]
    reply = subprocess.run(command, env=pool.env, stdin=pipe(), capture_output=True, text=True, timeout=120, check=False)
    return (reply.returncode, reply.stdout) == (0, "3\n"), f"code {reply.returncode} and {reply.stdout!r}"


main(test)
