#!/usr/bin/env python3
# Bug M650.
"""A command or a script can move and link a file into another folder, and its rank writes on to it. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    program, script = build(folder, "moves_open_log.c"), folder / "job.sh"
    script.write_text(f"#!/bin/sh\nmkdir in && : > in/log && ln in/log . || exit\n{program} moved && test in/log -ef old/log\n")
    script.chmod(0o755)
    jobs = {"command": Job(fresh(folder, "command"), "-n", 1, program, "moved"), "script": Job(fresh(folder, "script"), "-n", 1, script)}
    for job in jobs.values():
        job.wait()
    return verdict(jobs, {"command": 82, "script": 83})


main(test)
