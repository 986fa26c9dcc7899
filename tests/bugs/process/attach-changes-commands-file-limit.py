#!/usr/bin/env python3
# Bug E179. Expected to fail.
"""A command must have the launch's limit on a file's size after `attach` too."""
import resource
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    program = model(folder, 'system("ulimit -f"), await("go"), system("ulimit -f");')
    job = Job(cwd, "-n", 1, program, pool=pool)
    job.until("the first command", lambda: job.stdout)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    job.attach(pool)
    (cwd / "go").touch()
    return job.wait() == 0 and len(set(job.stdout.split())) == 1, f"code {job.process.poll()} and {job.stdout!r}"


main(test)
