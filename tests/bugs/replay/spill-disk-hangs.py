#!/usr/bin/env python3
# Bug H6.
"""One machine's disk stops completing writes while its logs spill. The job stands still, and says `running` (promise 7).

It needs root, for a loop device and fsfreeze. The machine is the only one with ranks, so it holds no copies.
"""
import sys
sys.dont_write_bytecode = True
import subprocess, time
from harness import CannotRun, Pool, main, wait_for

WATCH, STANDSTILL = 60, 20


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode:
        raise CannotRun(f"{words[0]}: {done.stderr.strip()}")


def watch(pool, disk):
    job = pool.run("-n", 2, "--log-budget", "32M", "--log-disk", "300M", pool.compile("spill-disk-hangs.c"))
    wait_for("some steps", lambda: "step 300" in job.stdout())
    if {job.place(rank)["machine"] for rank in (0, 1)} != {disk.name}:
        raise CannotRun("the ranks are not on the machine with the loop device")
    shell("fsfreeze", "--freeze", disk)
    began = time.time()
    output, changed = job.stdout(), began
    while time.time() < min(began + WATCH, changed + STANDSTILL) and not job.events("paused"):
        time.sleep(0.1)
        if job.stdout() != output:
            output, changed = job.stdout(), time.time()
    has_stood, states = time.time() >= changed + STANDSTILL, [it["state"] for it in pool.status().get("jobs", [])]
    reasons = [it["reason"] for it in job.events("paused")]
    shell("fsfreeze", "--unfreeze", disk)
    if reasons or not has_stood:
        return True, f"the job paused: {reasons[0]}" if reasons else "the job went on"
    wait_for("the job to go on after the thaw", lambda: job.stdout() != output)
    return False, (f"no line in {STANDSTILL} s, where two a second are usual; status says {states}, and there is no `paused` "
                   "event. It went on once the disk was thawed")


def test():
    with Pool(5, 1, "--log-budget", "256M") as pool:
        name, image = pool.name_another(), pool.folder / "image"
        disk = pool.folder / name
        disk.mkdir()
        shell("truncate", "--size", "2G", image)
        shell("mkfs.ext4", "-q", image)
        shell("mount", "-o", "loop", image, disk)
        try:
            pool.options = [*pool.options[2:], "--slots", "2"]
            pool.start(name)
            pool.settle()
            return watch(pool, disk)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)
            if name in pool.agents:
                pool.crash(name)
            subprocess.run(["umount", "--lazy", disk])


main(test)
