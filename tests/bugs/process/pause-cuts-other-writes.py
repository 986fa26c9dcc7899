#!/usr/bin/env python3
# Bug R71.
"""A pause stops a rank's whole process group. That must cut short no write of a child's, to a socket or by pwritev2."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, PYTHON, "-B", HERE / "blocked_writers.py", pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    stat, number = Path(f"/proc/{job.where(0)['pid']}/stat"), job.until_event("accepted")["job"]
    pool.ask("suspend", number)
    job.until("the rank is stopped", lambda: stat.read_text().rpartition(")")[2].split()[0] == "T")
    pool.ask("resume", number)
    hold.unlink()
    if job.wait(30) != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    return job.stdout.endswith("cut short: []\n"), f"exit code 0, {job.stdout.splitlines()[-1]}"


main(test)
