#!/usr/bin/env python3
# Bug X110.
"""A rank's child, and a process that has yet to join, can make files in the job's directory, also if that is the home folder."""
import ctypes, sys
sys.dont_write_bytecode = True
from lab import *

EARLY = """import ctypes, os, subprocess
open("early", "w").close(), os.mkdir("early-folder"), subprocess.run(["touch", "early-folder/childs", ".bash_login"])
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None), mpi.MPI_Finalize()
"""


def test(lab):
    skip_unless(ctypes.CDLL(None).syscall(444, None, 0, 1) >= 2, "it needs the Landlock of Linux 5.19")
    text = lab.run("run", "--allow-write", lab.home, "-n", 1, lab.probe, "child", "mkdir out; echo 1 > result; echo tried", cwd=lab.home)
    need("\ntried" in text, "the child did not run: " + text[-300:])
    lab.run("run", "--allow-write", lab.home, "-n", 1, "python3", lab.file("home/early.py", EARLY), cwd=lab.home)
    return ([f"the job could not make ~/{name}" for name in ("out", "result", "early", "early-folder/childs") if not (lab.home / name).exists()]
            + ["it made ~/.bash_login"] * (lab.home / ".bash_login").exists())


main(test, "a rank's child makes files in the home folder")
