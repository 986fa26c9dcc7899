#!/usr/bin/env python3
# Bug S12.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""Machines cannot start a rank for a few seconds, just when another is lost. The job must resume when they can again.

Their agents are at RLIMIT_NOFILE. With the argument `disks`, their disks are full instead; that needs loop mounts and mkfs.ext4."""
import os
import resource
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, note, sh, within

STEPS = 800
DISKS = "disks" in sys.argv


def fill(folder, block):
    words = ["if=/dev/zero", f"of={folder}/ballast", f"bs={block}", "oflag=append", "conv=notrunc"]
    subprocess.run(["dd", *words], capture_output=True)


def scenario(pool):
    for _ in range(4 * DISKS):
        folder = pool.folder / pool.wire()
        folder.mkdir()
        sh("truncate", "-s", "200M", f"{folder}.img")
        sh("mkfs.ext4", "-q", "-m0", "-O", "^has_journal", f"{folder}.img")
        sh("mount", "-o", "loop", f"{folder}.img", folder)
        pool.mounts.append(folder)
    pool.found(4)
    job = pool.run(4, STEPS, 10000, options=OFTEN)
    job.await_saved(4)
    lost = job.places()[0][0]
    others = [name for name in pool.alive if name != lost]
    limits, is_over = resource.prlimit(pool.agents[lost].pid, resource.RLIMIT_NOFILE), threading.Event()

    def keep_full():
        while DISKS and not is_over.wait(0.05):
            for name in others:
                fill(pool.folder / name, "1k")

    for name in others:
        pid = pool.agents[name].pid
        if DISKS:
            fill(pool.folder / name, "64k")
        else:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) + 4, limits[1]))
    filler = threading.Thread(target=keep_full, daemon=True)
    filler.start()
    time.sleep(0.5)
    pool.cut(lost)
    pool.crash(lost)
    within(12, lambda: any("no machine can run" in event["reason"] for event in job.events("paused")))
    time.sleep(2)
    is_over.set()
    filler.join()
    for name in others:
        resource.prlimit(pool.agents[name].pid, resource.RLIMIT_NOFILE, limits)
        (pool.folder / name / "ballast").unlink(missing_ok=True)
    note("the cause is gone")
    if job.wait(75) == 0 and job.text() == expected(4, STEPS):
        if not job.events("paused") and not job.events("warning"):
            raise Missed("the machines could start ranks all along")
        return True, "the job ended with the right bytes"
    return False, f"75 s after the cause went, the job is {pool.job()}".replace(str(pool.folder), "")


main(scenario)
