#!/usr/bin/env python3
# Bug V168.
"""A shared library reads its settings as it is loaded, on a machine that lacks the job's directory. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    library = build(folder, "library_settings.cpp", "-shared", "-fPIC", "-DLIBRARY").rename(folder / "bin/libsettings.so")
    cwd = fresh(folder, "run")
    (cwd / "settings").write_text("7\n")
    pool = Pool(folder, 3, 1, setup=lambda _: "true" if "--control" in sys.argv else f"mount -t tmpfs none {cwd}")
    job = Job(cwd, "-n", 1, build(folder, "library_settings.cpp", library), pool=pool)
    code = job.wait()
    is_stopped = code == 1 and "settings" in job.stderr and not job.stdout
    return is_stopped or (code, job.stdout) == (0, "viscosity 7\n"), f"code {code}, {job.stdout!r}: {job.last_words()}"


main(test)
