#!/usr/bin/env python3
# Bug C10.
"""A library that compiles into the user's cache must need no option, and the job must see nothing of that cache."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import bug, holds, main, run

PROGRAM = """
import ctypes, os, subprocess
mpi = ctypes.CDLL(None)
mpi.MPI_Init(None, None)
cache = os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache")) + "/forms"
os.makedirs(cache, exist_ok=True)
subprocess.run(["gcc", "-shared", "-xc", "-", "-o", cache + "/form.so"], input=b"int form() { return 7; }", check=True)
print(ctypes.CDLL(cache + "/form.so").form(), os.access(os.path.expanduser("~/.cache/token"), os.R_OK), flush=True)
mpi.MPI_Finalize()
"""


def test():
    forms = Path("home/.cache/forms").absolute()
    forms.mkdir(parents=True)
    forms.with_name("token").write_text("secret")
    os.environ["HOME"] = os.path.abspath("home")
    os.environ.pop("XDG_CACHE_HOME", None)
    for options in ([], ["--allow-write", forms]):
        job, code = run("-n", 1, *options, "/usr/bin/python3", "-c", PROGRAM)
        if (code, job.last_line(), (forms / "form.so").exists()) != (0, "7 False", bool(options)):
            bug(f"with {options} the job ends with {code}, prints {job.last_line()!r} and leaves {os.listdir(forms)}: {job.last_error()}")
    holds("the job has a cache of its own, unless it is given the user's")


main(test)
