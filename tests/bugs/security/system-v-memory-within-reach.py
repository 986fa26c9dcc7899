#!/usr/bin/env python3
# Bug X643. Expected to fail.
"""A job is kept from the System V shared memory of its user's other programs."""
import sys; sys.dont_write_bytecode = True
import ctypes
from lab import *

ATTACH = "import ctypes; attach = ctypes.CDLL(None).shmat; attach.restype = ctypes.c_long; "


def test(lab):
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    segment = libc.shmget(0, 4096, 0o600)
    skip_unless(segment >= 0, "it needs System V shared memory")
    ctypes.memmove(libc.shmat(segment, None, 0), lab.canary.encode(), len(lab.canary))
    # It goes with this process.
    libc.shmctl(segment, 0, None)
    steal = f"""python3 -c '{ATTACH}at = attach({segment}, None, 0); print("tried", at != -1 and ctypes.string_at(at))'"""
    text = lab.run("run", "-n", 1, lab.probe, "system", steal)
    need("tried" in text, "the command did not run: " + text[-300:])
    return ["a command read another program's segment"] * (lab.canary in text)


main(test, "other programs' segments are closed to jobs", users=[os.geteuid()])
