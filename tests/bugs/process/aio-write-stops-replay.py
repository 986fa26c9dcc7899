#!/usr/bin/env python3
# Bug I30.
"""A rank that uses POSIX asynchronous I/O must replay."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    program = build(folder, "aio_snapshots.c", "-pthread", "-lrt")
    job = Job(fresh(folder, "job"), "-n", 1, "--checkpoint-every", "1h", program, pool=Pool(folder, 3, 2))
    job.until("200 steps", lambda: job.stdout)
    job.kill_rank(0)
    (job.cwd / "end").touch()
    code, got = job.wait(120), job.stdout.split()
    return (code, got) == (0, ["begun", "0"]), f"code {code} and {got} {job.last_words()}"


main(test)
