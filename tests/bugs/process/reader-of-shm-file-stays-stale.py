#!/usr/bin/env -S python3 -B
# Bug I72.
"""A rank that reads a file in /dev/shm must see its neighbour's stores. It is still saved if those are over."""
from pathlib import Path

from harness import Job, build, cleanups, fresh, main


def test(folder):
    program, table = build(folder, "reads_shm_file.c", "-lrt"), Path("/dev/shm", folder.name)
    cleanups.append(lambda: table.unlink(missing_ok=True))
    for ways in "late", "removed", "early", "early-update", "pread", "segment", "early-segment", "finished", "early-finished", "written":
        job = Job(fresh(folder, ways), "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", program, ways, table)
        job.until("some counts", lambda job=job: "counted" in job.stdout or job.process.poll())
        if ways.endswith(("finished", "written")) and not job.process.poll():
            most = len(job.events("saved", rank=1)) + 1
            job.until("the reader's checkpoint", lambda job=job, most=most: len(job.events("saved", rank=1)) > most)
        (job.cwd / "end").touch()
        if job.wait() != 0:
            return False, f"{ways}: {job.stderr[-400:]}"
        table.unlink(missing_ok=True)
    return True, "the reader found each count"


main(test)
