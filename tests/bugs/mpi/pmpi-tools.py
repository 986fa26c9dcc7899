#!/usr/bin/env python3
# Bug W6.
"""A tool that wraps MPI or watches the program must see it, or be refused by name."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HERE, MPICC, bug, build, holds, main, run


def test():
    plain, tool, linked = build("watched.c"), os.path.abspath("libmpiP.so"), os.path.abspath("linked")
    subprocess.run([MPICC, "-shared", "-fPIC", f"{HERE}/tool.c", "-o", tool], check=True)
    subprocess.run([MPICC, f"{HERE}/watched.c", tool, "-o", linked], check=True)
    for words in ([linked], ["--env", f"LD_PRELOAD={tool}", plain], ["sh", "-c", linked], ["sh", "-c", f"LD_PRELOAD=$LD_PRELOAD:{tool} {plain}"]):
        job, code = run("-n", 2, *words)
        if (code, job.read("stdout")) != (0, "the tool saw 1\n" * 2):
            bug(f"{words} ends with {code}, and prints {job.read('stdout')!r}: {job.last_error()}")
    late = "import ctypes; mpi = ctypes.CDLL(None); mpi.MPI_Init(None, None); mpi.MPI_Finalize()"
    job, code = run("-n", 1, "env", f"LD_PRELOAD={tool}", "/usr/bin/python3", "-c", late)
    if (code, job.read("stdout")) != (0, "the tool saw 0\n"):
        bug(f"a Python that preloads only the tool ends with {code}, and prints {job.read('stdout')!r}: {job.last_error()}")
    for words, name in (([plain, tool], f"loads {tool}"), (["sh", "-c", f"strace -o /dev/null {plain}"], "strace in a script")):
        job, code = run("-n", 2, *words)
        if code != 1 or name not in job.read("stderr"):
            bug(f"{words} ends with {code}: {job.last_error()}")
    holds("tools see the program, or are named")


main(test)
