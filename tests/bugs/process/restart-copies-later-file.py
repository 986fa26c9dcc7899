#!/usr/bin/env python3
# Bug L130.
"""A job stops amid a command. Its user later makes files under names that the command has failed to make, has removed or has
renamed. `restart` may remove those, but must keep copies and name them."""
import sys
import time
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = ("test -e wait || exit 0; ln missing failed; echo >removed; rm removed; echo >>appended; rm appended; mkdir renamed; mv renamed other;"
           "rmdir other; echo >own; touch ready; while test -e wait; do sleep 0.1; done")
NAMES = ["appended", "failed", "removed", "renamed"]


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "job"), folder / "archive"
    for name in ["log", "hold", "wait"]:
        (cwd / name).write_text("old\n")
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", (cwd / "ready").exists)
    stop(job.process)
    (cwd / "wait").unlink()
    # A file that is made within a second of the last record passes for the job's.
    time.sleep(1.2)
    for name in NAMES:
        (cwd / name).write_text(f"my {name}")
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    copies = [path for path in cwd.glob(".holdfast-undo-*/*/*") if str(path) in again.stderr]
    kept = sorted(path.read_text() for path in copies + [cwd / name for name in NAMES] if path.is_file())
    found = again.returncode, kept, (cwd / "own").exists()
    return found == (0, [f"my {name}" for name in NAMES], False), f"the code, the files kept, and whether the job's own is left are {found}"


main(test)
