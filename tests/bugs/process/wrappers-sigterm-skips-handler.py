#!/usr/bin/env python3
# Bug R430.
"""A wrapper starts its program in a new session and asks it to stop, through a shell or by a `kill` command. The handler must run."""
import sys

sys.dont_write_bytecode = True
from harness import Job, build, fresh, main

WRAPPER = """import os, subprocess as sp, sys, time
child = sp.Popen({}, start_new_session=True)
while not os.path.exists("ready"): time.sleep(0.02)
{}
child.wait()
"""
WAYS = {
    "parent": ("sys.argv[1]", "os.killpg(child.pid, 15)"),
    "shell": ("['sh', '-c', 'trap : TERM; $0; true', sys.argv[1]]", "os.killpg(child.pid, 15)"),
    "command": ("sys.argv[1]", "sp.run(f'kill {child.pid}', shell=True)"),
}


def test(folder):
    program, wrong = build(folder, "stops_gracefully.c"), []
    for name, parts in WAYS.items():
        job = Job(fresh(folder, name), "-n", 1, "/usr/bin/python3", "-c", WRAPPER.format(*parts), program)
        if (job.wait(), job.stdout) != (0, "stopped\n"):
            wrong.append(f"{name}: code {job.process.poll()}, {job.stdout!r}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "the handler ran each time"


main(test)
