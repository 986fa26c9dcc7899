#!/usr/bin/env python3
# Bug L10.
"""The folder of the last undo log is lost. `restart` must not take the set before it, to which the files can no longer be returned."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, archive = build(folder, "writes_late.c"), folder / "archive"
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "2s", program)
    job.until("two sets", lambda: len(job.events("archived")) >= 2, 100)
    os.killpg(job.process.pid, signal.SIGKILL), job.wait(), hold.unlink()
    logs = [it.parent for it in hold.parent.glob(".holdfast-undo-*/*/log") if it.parent.name.isdigit()]
    last = max(logs, key=lambda it: int(it.name))
    if last.name != str(job.events("archived")[-1]["generation"]):
        logs.remove(last), shutil.rmtree(last)
    shutil.rmtree(max(logs, key=lambda it: int(it.name)))
    done = subprocess.run([HOLDFAST, "restart", archive], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100)
    return done.returncode != 0 and "leads back" in done.stderr, f"restart exited with {done.returncode}: {done.stderr[-200:]!r}"


main(test)
