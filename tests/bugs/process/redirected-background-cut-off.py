#!/usr/bin/env python3
# Bug M12.
"""What a script or a command leaves running must get to write its file, wherever its output goes. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

SCRIPT = """(sleep 1; echo done; touch awaited) &
(sleep 3; touch left) > /dev/null 2>&1 &
exec {} sh 0
"""


def test(folder):
    (script := folder / "script").write_text(SCRIPT.format(build(folder, "drives_filter.c")))
    job = Job(fresh(folder, "run"), "-n", 1, "sh", script)
    code, is_awaited, deadline = job.wait(), (job.cwd / "awaited").exists(), time.time() + 15
    is_left = wait_for("a verdict", lambda: (job.cwd / "left").exists() or time.time() > deadline) and (job.cwd / "left").exists()
    return code == 0 and is_awaited and is_left, f"exit code {code}; awaited: {is_awaited}; left to finish: {is_left}"


main(test)
