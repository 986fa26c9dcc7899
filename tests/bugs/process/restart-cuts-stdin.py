#!/usr/bin/env python3
# Bug L41.
"""Rank 0 has read a part of a file on its standard input. A `restart` without that input must give it the rest, each byte once."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

SIZE = 5 << 20


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    (given := hold.with_name("input")).write_bytes(bytes(SIZE))
    program, archive = compile_cases(folder), folder / "archive"
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "1s", program, "input", stdin=open(given))
    job.until("it holds", lambda: "holding" in job.stdout)
    wanted = len(job.events("archived")) + 2
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted, 100)
    stop(job.process), hold.unlink()
    done = subprocess.run([HOLDFAST, "restart", archive], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100)
    return done.returncode == 0 and done.stdout.endswith(f"result {SIZE}\n"), f"restart exited with {done.returncode} and {done.stdout!r}"


main(test)
