#!/usr/bin/env python3
# Bug Q5. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""One MPI_Alltoallv of 64 bytes a pair, at the start, slows every later step of a ring. Each machine then has 127,000
streams each way, as one of the brief's job would (8 ranks times 16,000), and its agent walks them all many times a second.
No checkpoint is taken. --control leaves the all-to-all out."""
import time
from pathlib import Path

from rig import CONTROL, Fault, Job, Pool, until, verdict


def loop_time(pid):
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def main(machines=3, slots=206, step=0.2, seconds=20):
    with Pool(machines, slots, disk_mb=4000, options=["--cores", "1", "--memory", "32G"]) as pool:
        job = Job(pool, machines * slots, pool.build("partitioned.c"), 64, int(1000 * step), *["ring"] * CONTROL, options=["--checkpoint-every", "600s"])
        assert until(lambda: len(job.lines()) > 5, 200), job.last_words()
        agents = [pool.agent_pid(name) for name in pool.alive]
        steps, worked = len(job.lines()), sum(map(loop_time, agents))
        time.sleep(seconds)
        steps, share = len(job.lines()) - steps, (sum(map(loop_time, agents)) - worked) / seconds / machines
        words = f"{steps} steps of {step} s in {seconds} s; each agent's event loop takes {share:.0%} of a core"
        if steps < seconds / step / 3 and share > 0.3:
            raise Fault(words)
        assert steps > seconds / step / 2, words
        print(words)


if __name__ == "__main__":
    verdict(main)
