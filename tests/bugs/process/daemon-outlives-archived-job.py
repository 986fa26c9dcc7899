#!/usr/bin/env python3
# Bug L40.
"""What a command has left running must still be able to write files when its job, which has an archive, has ended."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "(while test -e stay; do sleep 0.05; done; printf 1 > late; rm failed) > /dev/null 2>&1 &"


def test(folder):
    cwd = fresh(folder, "run")
    (cwd / "stay").touch(), (cwd / "failed").touch()
    job = Job(cwd, "-n", 2, "--machines", 3, "--archive", folder / "archive", compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), "command")
    code = job.wait()
    (cwd / "stay").unlink()
    deadline = time.monotonic() + 15
    while (cwd / "failed").exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    left = sorted(it.name for it in cwd.iterdir())
    return (code, left) == (0, ["late"]), f"the job exited with {code}, and has left {left}"


main(test)
