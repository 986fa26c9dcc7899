#!/usr/bin/env python3
# Bug Q5.
# Needs idle cores, since it starts hundreds of ranks.
"""One MPI_Alltoallv of 64 bytes a pair, at the start, gives each machine 30,000 streams each way. They are idle from then on, so
a later step of a ring must cost the agents little more processor time than it does in a job without them. No checkpoint is taken."""
from pathlib import Path

from rig import Fault, Job, Pool, until, verdict


def worked(pool):
    """The seconds for which the agents' event loops have run."""
    return sum(int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) for pid in map(pool.agent_pid, pool.alive)) / 1e9


def cost_of_steps(pool, program, name):
    job = Job(pool, pool.size * pool.slots, program, 64, 500, *["ring"] * (name == "ring"), options=["--checkpoint-every", "600s"], name=name)
    assert until(lambda: len(job.lines()) >= 3, 200), job.last_words()
    steps, before = len(job.lines()), worked(pool)
    assert until(lambda: len(job.lines()) >= steps + 6, 200), job.last_words()
    cost = (worked(pool) - before) / (len(job.lines()) - steps) / pool.size
    job.launcher.terminate()
    job.launcher.wait(60)
    return cost


def main():
    with Pool(3, 100, disk_mb=1000, options=["--cores", "1", "--memory", "32G", "--patience", "10s"]) as pool:
        program = pool.build("partitioned.c")
        without, among = (cost_of_steps(pool, program, name) for name in ("ring", "all"))
        words = f"a step costs an agent {1000 * among:.1f} ms among idle streams, and {1000 * without:.1f} ms without"
        if among > 4 * without:
            raise Fault(words)
        print(words)


if __name__ == "__main__":
    verdict(main)
