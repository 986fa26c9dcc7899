#!/usr/bin/env python3
# Bug E8.
"""A script's bare SIGKILL must end its program."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'put("running", ""), sleep(3), puts("alive");')
    unawaited = Job(other := fresh(folder, "unawaited"), "-n", 1, script(other, f"{program} &\nuntil [ -e running ]; do sleep 0.05; done; kill -9 $!"))
    if unawaited.wait() is None or unawaited.stdout:
        return False, f"without a wait: code {unawaited.process.poll()} and {unawaited.stdout!r}"
    job = Job(cwd, "-n", 1, script(cwd, f"{program} &\nuntil [ -e running ]; do sleep 0.05; done; kill -9 $!; wait $!; echo $?"))
    return (job.wait(), job.stdout) == (137, "137\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
