#!/usr/bin/env python3
# Bug R41.
"""A log that is opened before joining must have each line once after a replay, also if it is stdout, or a wrapper's."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
START = "import os, sys; log = open('log' + os.environ['PMI_RANK'], '{}'); print('early', file=log, flush=True)\n"
MODEL = f"exec(open('{HERE}/reads_before_joining.py').read())\n"
PRINTED = "early\nholding\ntotal {}\n"
CASES = {"written": (START.format("w") + "sys.stdout = log\n" + MODEL, 20),
         "appended": (START.format("a") + "sys.stdout = log\n" + MODEL, 20),
         "duplicated": (START.format("w") + "os.dup2(log.fileno(), 1)\n" + MODEL, 20),
         "wrapper": (START.format("w") + "import socket; (bar := socket.socket(socket.AF_UNIX)).set_inheritable(True)\n"
                     "os.dup2(log.fileno(), 1); os.execv(sys.argv[1], sys.argv[1:])", 0)}


def test(folder):
    program = build(folder, "reads_early.c")
    for case, (text, total) in CASES.items():
        log = (cwd := fresh(folder, case)) / "log0"
        for name, contents in {"restart": "0", "hold": "", "model.py": text}.items():
            (cwd / name).write_text(contents)
        job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", program, env={"UNSAVED": "1"})
        job.until("it holds", lambda: log.exists() and "holding" in log.read_text())
        job.kill_rank(0)
        (cwd / "hold").unlink()
        if (job.wait(), log.read_text()) != (0, PRINTED.format(total)):
            return False, f"{case}: exit code {job.wait(0)} and {log.read_text()!r}: {job.last_words()}"
    return True, "each line was there once"


main(test)
