#!/usr/bin/env python3
# Bug M19.
"""With core dumps on, a rank that crashes dumps the whole arena, 512 GiB, and allocates each page of it on the way.

The limit below keeps this script harmless. With `ulimit -c unlimited` the dump goes on until memory or disk is used up.
"""
import sys
sys.dont_write_bytecode = True
import os, resource, time
from pathlib import Path
from harness import CannotRun, Pool, main, wait_for

MIB = 1 << 20
LIMIT = 160 * MIB


def arena_bytes(pool, machine):
    found = 0
    for descriptor in Path(f"/proc/{pool.agents[machine].pid}/fd").iterdir():
        try:
            if "holdfast-log" in os.readlink(descriptor):
                found = max(found, descriptor.stat().st_blocks * 512)
        except FileNotFoundError:
            pass
    return found


def test():
    pattern = Path("/proc/sys/kernel/core_pattern").read_text().strip()
    hard = resource.getrlimit(resource.RLIMIT_CORE)[1]
    if not pattern.startswith("core") or 0 <= hard < LIMIT:
        raise CannotRun(f"cores are not written to the working directory here (core_pattern is {pattern!r})")
    resource.setrlimit(resource.RLIMIT_CORE, (LIMIT, LIMIT))
    with Pool(3, 1, "--log-budget", "16M") as pool:
        job = pool.run("-n", 2, "--protect", "none", pool.compile("core-dump.c"))
        machine, peak, deadline = wait_for("rank 0", lambda: job.place(0))["machine"], 0, time.time() + 90
        while job.running() and time.time() < deadline:
            peak = max(peak, arena_bytes(pool, machine))
            time.sleep(0.005)
        if "SIGSEGV" not in job.stderr():
            raise CannotRun(f"the rank did not crash: {job.complaint()}")
        core = max((it.stat().st_blocks * 512 for it in job.folder.glob("core*")), default=0)
    line = (f"a rank of a few MiB, which sent nothing, left a core of {core // MIB} MiB (the limit is {LIMIT // MIB}), "
            f"and its machine's shared memory grew to {peak // MIB} MiB")
    return max(core, peak) < LIMIT // 2, line


main(test)
