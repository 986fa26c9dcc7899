#!/usr/bin/env python3
# Bug I4.
"""Ranks that share an unlinked segment of shm_open must not be saved, since each would be restored with a copy of its own."""
import secrets
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, Pool, build, cleanups, fresh, main


def test(folder):
    name = f"/segment-{secrets.token_hex(6)}"
    cleanups.append(lambda: Path("/dev/shm" + name).unlink(missing_ok=True))
    program = build(folder, "host_segment.c", "-lrt")
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1s", program, name, pool=Pool(folder, 3, 2))
    code, got = job.wait(120), job.stdout.split()[-1:]
    is_named = "POSIX shared memory" in job.stderr
    return (code, got, is_named) == (0, ["179700"], True), f"code {code}, {got}, {len(job.events('saved'))} saves: {job.last_words()}"


main(test)
