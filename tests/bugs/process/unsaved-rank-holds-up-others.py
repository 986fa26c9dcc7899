#!/usr/bin/env python3
# Bug M130.
"""Under `--protect global`, ranks that join late must not wait to be saved while another rank cannot be."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = f"""import os
if os.environ["PMI_RANK"] == "0": os.environ["UNSAVED"] = "1"
exec(open("{HERE}/reads_before_joining.py").read())
"""


def test(folder):
    cwd = fresh(folder, "run")
    for name, text in {"restart": "0", "model.py": PROGRAM}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 3, "--machines", 3, "--protect", "global", PYTHON, "model.py")
    job.until("rank 0 cannot be saved", lambda: "cannot be checkpointed" in job.stderr)
    # The others give up by themselves after a minute.
    code = job.wait(45)
    return (code, job.stdout) == (0, "holding\ntotal 30\n"), f"exit code {code} and {job.stdout!r}"


main(test)
