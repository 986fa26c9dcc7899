#!/usr/bin/env python3
# Bug R41.
"""A script's program that is first known by MPI_Init must not change a file twice. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import main
from wrapping import PYTHON, run_all


def script(action, setting=""):
    text = f"import ctypes, os, tempfile; {action}; mpi = ctypes.CDLL('libmpich.so.12'); mpi.MPI_Init(None, None); mpi.MPI_Finalize()"
    return ["sh", "-c", f'printf s > count; {setting} {PYTHON} -c "{text}"']


APPEND = "print(end='p', file=open('count', 'a'), flush=True)"
REFUSED = {"code": 1, "stdout": "", "stderr": "count twice", "count": "sp"}
main(lambda folder: run_all(folder, {
    "own": (script(APPEND), REFUSED, None),
    "counter": (script("was = open('count').read(); open('count', 'w').write(was + 'p')"), REFUSED, None),
    "child": (script("os.system('printf p >> count')"), REFUSED, None),
    "declared": (script(APPEND, "HOLDFAST_ATTACH=load"), {"stdout": "", "count": "sp"}, None),
    "harmless": (script("tempfile.TemporaryFile(); open('count').read()"), {"stdout": "", "count": "s"}, None),
}))
