#!/usr/bin/env python3
# Bug M9.
"""A rank whose threads use files in an order that scheduling decides must outlive its loss, with a checkpoint or without."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "".join(f"step {step} {2 * sum(range(2 * step + 2))}\n" for step in range(40))
LOG = "".join(f"{step}.{line}\n" for step in range(40) for line in range(4))


def test(folder):
    program = build(folder, "shares_files.c", "-pthread")
    for is_multiple, interval in ((0, "600s"), (1, "500ms")):
        (hold := fresh(folder, interval) / "hold").touch()
        job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", interval, program, is_multiple)
        for step in (8, 20):
            job.until(f"step {step}", lambda: f"step {step} " in job.stdout or job.process.poll())
            if not job.process.poll():
                job.kill_rank(1)
        hold.unlink()
        if job.wait() != 0 or job.stdout != RIGHT + "holding\n" or (job.cwd / "log.1").read_text() != LOG:
            return False, f"with checkpoints every {interval}, exit code {job.wait(0)}: {job.last_words()}"
    return True, "the same bytes after two losses"


main(test)
