#!/usr/bin/env python3
# Bug L110.
"""A command sets only the modes and times of files. `restart` takes those back, but not what their user has written there since.
With the argument "failed", the user also makes a file that the command has failed to make."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "test -e wait && chmod +x grown shrunk && touch log stamp; ln missing later"
EDITS = {"grown": "a longer script\n", "shrunk": "", "log": "old\nanother's line\n"} | ({"later": "mine"} if "failed" in sys.argv else {})


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "job"), folder / "archive"
    for name in ["grown", "shrunk", "log", "stamp", "hold", "wait"]:
        (cwd / name).write_text("old\n"), (cwd / name).chmod(0o644), os.utime(cwd / name, (1000, 1000))
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink()
    for name, text in EDITS.items():
        (cwd / name).write_text(text)
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    found = again.returncode, {name: (cwd / name).read_text() for name in EDITS if (cwd / name).exists()}, (cwd / "grown").stat().st_mode & 0o777, (cwd / "stamp").stat().st_mtime
    return found == (0, EDITS, 0o644, 1000), f"the code, the files, a mode and a time are {found}"


main(test)
