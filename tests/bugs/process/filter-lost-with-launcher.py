#!/usr/bin/env python3
# Bug M24. Expected to fail.
"""A running filter must get all of its input although the launcher is replaced."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "feeds_filter.c"), Pool(folder, machines=3, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, program, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.process.kill()
    job.process.wait()
    hold.unlink()
    code = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses()], cwd=job.cwd, env=pool.env, timeout=60,
                          stdin=subprocess.DEVNULL, capture_output=True).returncode
    written = (job.cwd / "trajectory").read_text()
    return (code, written) == (0, "before\nafter\n"), f"exit code {code} and {written!r}"


main(test)
