#!/usr/bin/env python3
# Bug L110.
"""A command sets only the modes and times of files. `restart` takes those back, but not what their user has written there since.
With the argument "failed", the user also makes files under names that the command has failed to make, or has left free again.
With "running", that command has not ended when the job stops."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "test -e wait && chmod +x grown shrunk && touch log stamp; ln missing later"
FREE = ["later", "file", "appended", "link", "folder", "moved"] if "failed" in sys.argv else []
if FREE:
    COMMAND = (f"test -e wait || exit 0; {COMMAND}; echo >file; echo >>appended; ln -s log link; mkdir folder; echo >folder/x;"
               "rm -r file appended link folder; echo >moved; mv moved result")
if "running" in sys.argv:
    COMMAND += "; touch ready; while test -e wait; do sleep 0.1; done"
EDITS = {"grown": "a longer script\n", "shrunk": "", "log": "old\nanother's line\n"} | dict.fromkeys(FREE, "mine")


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "job"), folder / "archive"
    for name in ["grown", "shrunk", "log", "stamp", "hold", "wait"]:
        (cwd / name).write_text("old\n"), (cwd / name).chmod(0o644), os.utime(cwd / name, (1000, 1000))
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout or (cwd / "ready").exists())
    stop(job.process)
    (cwd / "wait").unlink()
    for name, text in EDITS.items():
        (cwd / name).write_text(text)
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    found = again.returncode, {name: (cwd / name).read_text() for name in EDITS if (cwd / name).exists()}, (cwd / "grown").stat().st_mode & 0o777, (cwd / "stamp").stat().st_mtime
    return found == (0, EDITS, 0o644, 1000) and not (cwd / "result").exists(), f"the code, the files, a mode and a time are {found}"


main(test)
