#!/usr/bin/env python3
# Bug R11.
"""A rank is lost with writes that the launcher lacks, and that another rank has heard of. That one must wait for the replay.

The rank that passed the news on is lost too, and is drained while it replays. With the argument "stay", it is not."""
import sys
sys.dont_write_bytecode = True
import signal
from pathlib import Path
from harness import CannotRun, Pool, main, wait_for

STAYS = "stay" in sys.argv


def test():
    with Pool(5, 1, "--log-budget", "256M") as pool:
        job = pool.run("-n", 3, "--checkpoint-every", "600s", pool.compile("owner-asked-early.c"))
        name = lambda rank: Path(f"/proc/{job.place(rank)['pid']}/comm").read_text().strip()
        wait_for("the file", lambda: all(map(job.place, range(3))) and name(0) == "opened")
        job.process.send_signal(signal.SIGSTOP)
        wait_for("the news", lambda: name(2) == "told")
        job.kill_rank(1)
        pool.destroy(job.place(0)["machine"])
        job.process.send_signal(signal.SIGCONT)
        wait_for("the restores", lambda: job.events("restored", rank=0) and job.events("restored", rank=1))
        if not STAYS:
            pool.agents[job.place(1)["machine"]].terminate()
        code = job.wait(60)
        if code != 0:
            raise CannotRun(f"exit code {code}, {job.complaint()}")
        return job.stdout() == "0 bytes are missing\n", f"exit code 0, {len(job.events('moved'))} moved, {job.stdout().strip()}"


main(test)
