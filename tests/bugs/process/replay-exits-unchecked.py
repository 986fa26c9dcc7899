#!/usr/bin/env python3
# Bug W2.
"""A replay sends something else and exits, before its receiver, which had exited and is lost too, has replayed."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, is_descendant, main


def test(folder):
    program, pool = build(folder, "unrepeatable_one_way.c"), Pool(folder, machines=4, slots=1)
    job = Job(fresh(folder, "run"), "-n", 4, "--checkpoint-every", "600s", program, pool=pool)
    job.until("the others have exited", lambda: job.stdout and not any(is_descendant(job.where(it)["pid"]) for it in (0, 2, 3)))
    (slow := folder / "slow").touch()
    pool.crash(job.where(2)["machine"])
    job.kill_rank(1)
    (job.cwd / "stop").touch()
    job.until("the last exit is in", lambda: len(job.stdout.split()) == 2 or job.process.poll() is not None)
    job.wait(2)
    slow.unlink()
    code, values = job.wait(), job.stdout.split()
    is_one_run = code == 0 and len(values) == 2 and values[0] == values[1]
    is_in_time = "IN_TIME" not in globals() or len(set(values)) == 1
    return is_one_run or code == 69 and "is not deterministic" in job.stderr and is_in_time, f"exit code {code}, with the values {values}"


main(test)
