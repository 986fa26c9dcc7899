#!/usr/bin/env python3
# Bug H850.
"""A job's three machines, which hold for each other, get notice at once. All that they have leaves them, and nothing is restored."""
import sys

sys.dont_write_bytecode = True
from harness import HERE, Job, Pool, build, fresh, main


def test(folder):
    program, pool = build(folder, HERE.parents[1] / "programs/logbook.c"), Pool(folder, 6, 1)
    job = Job(fresh(folder, "job"), "-n", 3, "--checkpoint-every", "1s", program, pool=pool)
    holders = job.until_event("saved", rank=0)["holders"]
    doomed = {job.where(0)["machine"], *holders}
    drained = pool.ask("drain", "--within", "50s", *doomed)
    job.until("a save elsewhere", lambda: doomed.isdisjoint(job.events("saved", rank=0)[-1]["holders"]))
    (job.cwd / "stop").touch()
    if drained.returncode or job.wait() != 0 or job.events("restored", "lost"):
        return False, drained.stderr + job.stderr
    logs = [(job.cwd / f"log.{rank}").read_text().splitlines() for rank in range(3)]
    return logs == [[f"rank {rank} step {step}" for step in range(len(logs[0]))] for rank in range(3)], "the logs are to be whole"


main(test)
