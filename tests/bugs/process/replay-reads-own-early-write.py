#!/usr/bin/env python3
# Bug M411.
"""A command that a replay from the start runs again must not read what it wrote the first time."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODEL = """import subprocess, sys
subprocess.run(sys.argv[1], shell=True, check=True)
sys.exit(subprocess.call(sys.argv[2], close_fds=False))
"""
# `<>` opens a file as Fortran's OPEN does.
COMMAND = "was=$(cat <> started); printf 1 1<> started; printf $((was + 1)) > input"


def test(folder):
    program, cwd = build(folder, "reads_early.c"), fresh(folder, "job")
    for name, contents in {"restart": "0", "hold": "", "input": "0", "started": "0", "model.py": MODEL}.items():
        (cwd / name).write_text(contents)
    os.utime(cwd / "started", (1, 1))
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", PYTHON, "model.py", COMMAND, program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not is_descendant(pid := job.where(0)["pid"]) or os.getpgid(pid) == job.process.pid:
        raise CannotRun("the rank has ended, or has no group of its own")
    os.killpg(os.getpgid(pid), signal.SIGKILL)
    (cwd / "hold").unlink()
    code, found = job.wait(), (cwd / "input").read_text()
    return (code, found) == (0, "1"), f"the code is {code} and the file holds {found}, where a run without a loss leaves 1"


main(test)
