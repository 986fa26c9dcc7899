#!/usr/bin/env python3
# Bug X66.
"""Helpers that a Python starts before it has joined the job must each get other random bytes. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
WRAPPER = """import os, sys
for _ in range(3):
    os.system(sys.executable + " -c 'import secrets; print(secrets.token_hex(16))'")
os.execv(sys.argv[1], sys.argv[1:])
"""


def test(folder):
    program, directory = build(folder, "draws_in_child.c"), fresh(folder, "run")
    (directory / "wrapper.py").write_text(WRAPPER)
    job = Job(directory, "-n", 1, PYTHON, "wrapper.py", program, PYTHON)
    if job.wait() != 0:
        raise CannotRun(f"the job failed: {job.last_words()}")
    draws = job.stdout.splitlines()[:3]
    return len(set(draws)) == 3, f"3 helpers drew {draws}"


main(test)
