#!/usr/bin/env -S python3 -B
# Bug I1.
"""Neither a checkpoint nor a restore may cut short a wait that a thread makes by the program's own instruction."""
from harness import Job, Pool, build, fresh, main


def test(folder):
    program = build(folder, "waits_without_libc.c", "-pthread")
    job = Job(fresh(folder, "job"), "-n", 1, "--checkpoint-every", "300ms", program, pool=Pool(folder, 3, 1))
    job.until("two checkpoints", lambda: len(job.events("saved")) > 1)
    job.kill_rank(0)
    (job.cwd / "end").touch()
    code, got = job.wait(), job.stdout.strip()
    return (code, got) == (0, "0"), f"code {code}, and {got} waits were cut short"


main(test)
