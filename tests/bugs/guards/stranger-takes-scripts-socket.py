#!/usr/bin/env python3
# Bug J10. Expected to fail.
"""While a job's script prepares, another user binds the abstract names that its program will need. The control binds others."""
from lab import CONTROL, STRANGER, main, need

TAKE = """
import os, re, socket, sys, time
for _ in range(300):
    if name := re.search(r"@(holdfast-script-[0-9a-f]{16})$", open("/proc/net/unix").read(), re.M):
        break
    time.sleep(0.05)
held = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(500)]
for pid, it in enumerate(held, os.getpid()):
    it.bind(f"\\0{name[1]}{sys.argv[1]}{pid}")
print("bound", flush=True)
time.sleep(30)
"""


def test(lab):
    lab.file(lab.job / "model.sh", f"#!/bin/sh\nsleep 3\n{lab.probe} write result marker\n", 0o755)
    other = lab.spawn("/usr/bin/python3", "-c", TAKE, "+" if CONTROL else "-", uid=STRANGER, cwd="/")
    job = lab.start("run", "-n", 1, "./model.sh")
    text = lab.finish(job)
    need("bound" in other.text(), "the names were not bound: " + other.text())
    print(text)
    return [f"the job ended with {job.returncode}, and without its result"] * (not (lab.job / "result").exists())


main(test, "the job ran")
