#!/usr/bin/env python3
# Bug M9.
"""On a replay, a new file call of the main thread must not come between those that another thread has still to repeat."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "writer_falls_behind.c", "-pthread")
    (hold := fresh(folder, "run") / "hold").touch()
    job, records = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program), hold.with_name("records")
    job.until("record 700", lambda: records.exists() and "\n700\n" in records.read_text())
    job.kill_rank(1)
    hold.unlink()
    is_whole = job.wait() == 0 and records.read_text() == "".join(f"{record}\n" for record in range(1000))
    return is_whole, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
