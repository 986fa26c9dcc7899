#!/usr/bin/env python3
# Bug L55.
"""A file that is open for writing has lost its name, and has another from a command. Sets must be archived all the same,
and a restart must go on with that very file."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, archive = build(folder, "renames_by_link.c"), folder / "archive"
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "1s", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    wanted, is_refused = len(job.events("archived")) + 2, lambda: "was not archived" in job.stderr and "lost the name" in job.stderr
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted or is_refused(), 100)
    if is_refused():
        return False, job.last_words()
    stop(job.process), hold.unlink()
    done = subprocess.run([HOLDFAST, "restart", archive], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100)
    final = (hold.parent / "final").read_text()
    return (done.returncode, final) == (0, "one\ntwo\n"), f"restart exited with {done.returncode}, and the file has {final!r}"


main(test)
