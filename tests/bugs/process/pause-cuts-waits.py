#!/usr/bin/env -S python3 -B
# Bug I71.
"""A pause must not end any of the waits that Linux fails after SIGSTOP."""
from pathlib import Path

from harness import Job, Pool, build, fresh, main


def test(folder):
    pool = Pool(folder, 3, 1)
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, "waits_in_threads.c", "-pthread"), "all", pool=pool)
    job.until("some steps", lambda: job.stdout.count("step") > 10)
    number, status = job.until_event("accepted")["job"], Path(f"/proc/{job.where(0)['pid']}/status")
    pool.ask("suspend", number).check_returncode()
    job.until("the pause", lambda: "(stopped)" in status.read_text())
    pool.ask("resume", number).check_returncode()
    (job.cwd / "end").touch()
    found = job.wait(), job.stdout.split()[-1]
    return found == (0, "0"), f"the code, and the bits of the waits that were cut: {found}"


main(test)
