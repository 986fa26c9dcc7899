#!/usr/bin/env python3
# Bug L56.
"""Rank 0 looks for commands on a pipe. After an `attach` that is given the same commands, it must not wait there for more."""
import sys
sys.dont_write_bytecode = True
from harness import *


def pipe_with(commands):
    """Its writer stays."""
    reader, writer = os.pipe()
    os.write(writer, commands)
    return reader


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    program, pool = build(folder, "polls_around_hold.c"), Pool(folder, machines=3, slots=1)
    job = Job(hold.parent, "-n", 1, program, pool=pool, stdin=pipe_with(b"abc"))
    job.until("it holds", lambda: "holding\n" in job.stdout)
    job.process.terminate(), job.wait(), hold.unlink()
    try:
        done = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses(), "1"], cwd=job.cwd, env=pool.env, stdin=pipe_with(b"abc"),
                              capture_output=True, text=True, timeout=60)
    except subprocess.TimeoutExpired:
        return False, "the job hangs"
    return (done.returncode, done.stdout) == (0, "3 commands\n"), f"exit code {done.returncode} and {done.stdout!r}"


main(test)
