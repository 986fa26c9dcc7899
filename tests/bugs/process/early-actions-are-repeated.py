#!/usr/bin/env python3
# Bug M13.
"""A replay must not run an edited script, nor a command that emptied the folder of results before the rank joined."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = f"""import os
os.system("rm -rf out; mkdir out")
exec(open("{HERE}/reads_before_joining.py").read())
print("first")
"""


def test(folder):
    for protection in ("log", "global"):
        cwd = fresh(folder, protection)
        for name, text in {"restart": "0", "hold": "", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", "--protect", protection, PYTHON, "model.py")
        job.until("it holds", lambda: "holding" in job.stdout)
        (cwd / "out/result").touch()
        (cwd / "model.py").write_text(PROGRAM.replace("first", "second"))
        job.kill_rank(0)
        (cwd / "hold").unlink()
        if (found := (job.wait(), job.stdout, os.listdir(cwd / "out"))) != (0, "holding\ntotal 10\nfirst\n", ["result"]):
            return False, f"{protection}: it gave {found}: {job.last_words()}"
    return True, "neither was run again"


main(test)
