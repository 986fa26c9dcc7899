#!/usr/bin/env python3
# Bug E106.
"""A script that ends in `exec` with a here-document loses nothing with its launcher, once the program has read that."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, cwd, program = Pool(folder, 1, 1), fresh(folder, "run"), model(folder, 'printf("%ld", sum(stdin)), put("holding", ""), await("go");')
    job = Job(cwd, "-n", 1, script(cwd, f"exec {program} <<END\n42\nEND"), pool=pool)
    job.until("it holds", (cwd / "holding").exists)
    job.attach(pool)
    (cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "42"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
