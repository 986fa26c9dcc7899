#!/usr/bin/env python3
# Bug X110. Expected to fail.
"""A rank's child can make a folder and a file in the job's directory, also if that is the home folder."""
import ctypes, sys
sys.dont_write_bytecode = True
from lab import *


def test(lab):
    skip_unless(ctypes.CDLL(None).syscall(444, None, 0, 1) >= 2, "it needs the Landlock of Linux 5.19")
    text = lab.run("run", "-n", 1, lab.probe, "child", "mkdir out; echo 1 > result; echo tried", cwd=lab.home)
    need("\ntried" in text, "the child did not run: " + text[-300:])
    return [f"a rank's child could not make ~/{name}" for name in ("out", "result") if not (lab.home / name).exists()]


main(test, "a rank's child makes files in the home folder", users=[os.geteuid()])
