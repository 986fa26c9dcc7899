#!/usr/bin/env python3
# Bug E44. Expected to fail.
"""A command must inherit the descriptors that its rank has from a script."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("cat /dev/fd/7");')
    job = Job(cwd, "-n", 1, script(cwd, f"{program} 7< <(echo 42)"))
    return (job.wait(), job.stdout) == (0, "42\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
