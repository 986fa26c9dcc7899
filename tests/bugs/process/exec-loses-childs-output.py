#!/usr/bin/env python3
# Bug M333.
"""What children write before and after their rank's `exec` must arrive, if that follows `MPI_Finalize`. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = os.open("log", os.O_WRONLY | os.O_CREAT)
(go, let_go), (ready, is_ready) = os.pipe(), os.pipe()
script = f"echo early; echo early >/dev/fd/{log}; echo >/dev/fd/{is_ready}; read line; echo late; echo late >>/dev/fd/{log}"
child = subprocess.Popen(script, shell=True, stdin=go, pass_fds=(log, is_ready))
os.read(ready, 1)
mpi.MPI_Finalize()
os.set_inheritable(let_go, True)
os.execvpe("sh", ["sh", "-c", f"echo next; echo >/dev/fd/{let_go}"], {"PATH": "/missing:/bin"})
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    code, log, deadline = job.wait(), job.cwd / "log", time.time() + 10
    while log.read_text() != "early\nlate\n" and time.time() < deadline:
        time.sleep(0.05)
    found = code, job.stdout, log.read_text()
    return found == (0, "early\nnext\nlate\n", "early\nlate\n"), f"exit code, stdout and file: {found}"


main(test)
