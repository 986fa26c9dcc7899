#!/usr/bin/env -S python3 -B
# Bug T30.
"""While the launcher waits for its disk, a rank that prints must stand still once `--output-budget` is used up."""
import subprocess
import time
from pathlib import Path

from harness import Job, Pool, build, cleanups, fresh, main, wait_for


def test(folder):
    pool, calls = Pool(folder, machines=3, slots=1), "fsync,fdatasync,syncfs,pwrite64"
    job = Job(fresh(folder, "job"), "-n", 2, "--output-budget", "1M", "--checkpoint-every", "2s", build(folder, "prints_fast.c"), pool=pool)
    job.until_event("saved")
    stat = Path(f"/proc/{job.where(0)['pid']}/stat")
    slowly = ["strace", "-q", "-o", folder / "trace", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=100s"]
    cleanups.extend([job.process.kill, subprocess.Popen([*slowly, "-p", str(job.process.pid)]).kill])
    wait_for("the pause", lambda: "waits for its storage" in pool.ask("status").stdout)
    end = time.time() + 20
    while (state := stat.read_text().split()[2]) != "T" and time.time() < end:
        time.sleep(0.1)
    return state == "T", f"the rank's state is {state}"


main(test)
