#!/usr/bin/env python3
# Bug X642.
"""What the launcher starts outside the sandbox must not load a library of the job's by the user's settings for the loader."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    outside, libraries = lab.folder("home/outside"), lab.folder("home/run/lib")
    lab.compile("planted.c", lab.job / "planted.so", "-shared", "-fPIC", f'-DFOLDER="{outside}"', compiler="cc")
    # The loader passes over it while it is missing, and then seeks it like any other library.
    env = {"LD_LIBRARY_PATH": str(libraries), "LD_PRELOAD": "libplanted.so"}
    for pool in [], lab.pool(token=lab.token()):
        text = lab.run("run", *pool, "-n", 1, lab.probe, "system", "cp planted.so lib/libplanted.so", "lock", "planted.so", env=env)
        need("lock planted.so: done" in text, "the job took no lock: " + text[-300:])
        need(until(lambda: not list(lab.tmp.glob("holdfast-pool-*")), 20), "the local pool's folder was not removed")
        (libraries / "libplanted.so").unlink()
    escaped = sorted(path.name for path in outside.iterdir())
    return [f"the job's library ran outside the sandbox, in {', '.join(escaped)}"] * bool(escaped)


main(test, "no code of the job's ran outside the sandbox", users=[os.geteuid()])
