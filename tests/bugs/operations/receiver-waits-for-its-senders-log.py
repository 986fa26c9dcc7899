#!/usr/bin/env python3
# Bug Q2.
# Needs idle cores, since it loads or times its job.
"""Rank 0 streams fields to a server that logs a line for each. That write waits for room in the logs, which only the server's receives give.

It mounts a small disk, so run it as root, by tests/bugs/run.py."""
import subprocess
import sys

from lab import check, main


def scenario(lab):
    (disk := lab.folder / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3000M", "disk", disk], check=False).returncode:
        sys.exit(77)
    lab.env["TMPDIR"] = str(disk)
    job = lab.start("run", "-n", 2, "--log-budget", "16M", lab.build("stream"), 3000, 1, "f").ends()
    check(job.printed().endswith("done 3000 4501500\n") and "paused:" not in job.said(), job.said())


main(scenario)
