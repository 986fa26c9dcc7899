#!/usr/bin/env python3
# Bug E185.
"""A rank that is restored must read on in the pipe that its wrapper has given it."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

WRAPPER = "import subprocess, sys; subprocess.run(sys.argv[1:], input=b'42', check=True)"
BODY = 'put("begun", ""); while (access("go", F_OK)) barrier(), usleep(20000); printf("%ld", sum(stdin));'


def test(folder):
    pool, cwd = Pool(folder, 4, 1), fresh(folder, "run")
    job = Job(cwd, "-n", 1, sys.executable, "-c", WRAPPER, model(folder, BODY), pool=pool, env={"HOLDFAST_SCRIPTS": "machine"})
    job.until("it runs", (cwd / "begun").exists)
    pool.move(job, 0)
    (cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "42"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
