#!/usr/bin/env python3
# Bug I2.
"""A rank whose thread's stack has a guard region, as each has since glibc 2.42 and Linux 6.13, must be saved and restored."""
import mmap
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main

MADV_GUARD_INSTALL = 102


def test(folder):
    program = build(folder, "guarded_stack.c", "-pthread")
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1s", program, "guard", pool=Pool(folder, 3, 2))
    job.until("a checkpoint or a crash", lambda: job.events("saved", "restored", rank=0))
    if not job.events("saved", rank=0):
        return False, "the rank crashed at its first checkpoint"
    job.kill_rank(0)
    (job.cwd / "end").touch()
    code, got = job.wait(120), job.stdout.strip()
    return (code, got) == (0, "39800"), f"code {code} and {got!r} after a restore"


try:
    mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE).madvise(MADV_GUARD_INSTALL)
except OSError:
    print("SKIPPED: this kernel has no guard regions")
    sys.exit(77)
main(test)
