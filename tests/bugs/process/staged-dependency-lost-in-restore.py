#!/usr/bin/env python3
# Bug M21.
"""A rank that is restored on another machine must find a staged library that only its plug-in needs."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool, plugins = build(folder, "loads_late.c"), Pool(folder, machines=4, slots=1), fresh(folder, "plugins")
    for name, source, flags in (("libbase.so", "int base;", []),
                                ("libplug.so", "extern int base; int answer = 42, *needed = &base;", ["-L.", "-lbase"])):
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", name, "-x", "c", "-", *flags], input=source, text=True, cwd=plugins, check=True)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--stage", "--stage-also", plugins / "libplug.so", "--stage-also", plugins / "libbase.so",
              "--checkpoint-every", "500ms", program, pool=pool)
    job.until("a checkpoint", lambda: job.events("saved", rank=0))
    machine = job.where(0)["machine"]
    pool.crash(machine)
    shutil.rmtree(pool.folder / machine, ignore_errors=True)
    job.until_event("restored", rank=0)
    hold.unlink()
    return job.wait(10) == 0 and job.stdout == "holding\n42\n", f"exit code {job.wait(0)}, stdout {job.stdout!r}"


main(test)
