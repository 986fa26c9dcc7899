#!/usr/bin/env -S python3 -B
# Bug I72. Expected to fail.
"""A rank that maps a file in /dev/shm to read must see its neighbour's stores."""
import shutil
from pathlib import Path

from harness import Job, build, cleanups, fresh, main


def test(folder):
    local, cwd = fresh(Path("/dev/shm"), folder.name), fresh(folder, "job")
    cleanups.append(lambda: shutil.rmtree(local))
    job = Job(cwd, "-n", 2, build(folder, "shares_memory.c", "-pthread"), "reader", local / "table")
    job.until("the mappings", (cwd / "ready").exists)
    job.wait(1)
    (cwd / "end").touch()
    return job.wait() == 0, job.last_words()


main(test)
