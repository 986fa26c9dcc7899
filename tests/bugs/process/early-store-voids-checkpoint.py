#!/usr/bin/env python3
# Bug S40.
"""A file that was opened for reading and writing before joining lies on one machine. Its rank's checkpoints must be of use when that machine is lost."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODE = sys.argv[1] if sys.argv[1:] else "w+"


def test(folder):
    cwd, local = fresh(folder, "run"), fresh(folder, "local")
    program = f'log = open("{local}/log", "{MODE}")\nexec(open("{HERE}/reads_before_joining.py").read())'
    for name, text in {"restart": "0", "hold": "", "model.py": program}.items():
        (cwd / name).write_text(text)
    pool = Pool(folder, machines=4, slots=1, setup=lambda _: f"mount -t tmpfs local {local}")
    job = Job(cwd, "-n", 1, "--checkpoint-every", "500ms", PYTHON, "model.py", pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.until("two checkpoints", lambda: len(job.events("saved")) >= 2, 10)
    pool.crash(job.where(0)["machine"])
    job.until_event("lost")
    (cwd / "hold").unlink()
    wait_for("the job's end, or a refusal", lambda: job.process.poll() is not None or "cannot open" in job.stderr)
    return job.wait(0) == 0, f"exit code {job.wait(0)}; {job.last_words()}"


main(test)
