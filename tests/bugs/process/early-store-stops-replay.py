#!/usr/bin/env python3
# Bug M46.
"""A Python that makes a fresh database before it joins must replay from its start."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = f"""import os, sqlite3
name = 'store' + os.environ['PMI_RANK']
if os.path.exists(name): os.remove(name)
store = sqlite3.connect(name); store.execute('create table results(x)'); store.commit(); store.close()
exec(open('{HERE}/reads_before_joining.py').read())
"""


def test(folder):
    cwd = fresh(folder, "run")
    for name, text in {"restart": "0", "hold": "", "model.py": PROGRAM}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py")
    job.until("it holds", lambda: "holding" in job.stdout)
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    job.wait(3)
    (cwd / "hold").unlink()
    return job.wait() == 0, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
