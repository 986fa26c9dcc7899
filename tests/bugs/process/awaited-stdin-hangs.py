#!/usr/bin/env python3
# Bug M20.
"""A program must run on while nobody types, if it looks at stdin by ppoll, pselect or a fortified poll, or a thread reads it.
The rank is lost before the command comes."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "awaits_stdin.c", "-pthread", "-D_FORTIFY_SOURCE=2")
    for way in ("ppoll", "pselect", "fortified", "thread"):
        job = Job(fresh(folder, way), "-n", 2, "--machines", 3, program, way, stdin=subprocess.PIPE)
        try:
            job.until("its steps", lambda: job.stdout == "ready\n", 30)
        except CannotRun as problem:
            return False, f"{way}: {problem}"
        job.kill_rank(0)
        job.process.stdin.write(b"q")
        job.process.stdin.flush()
        if job.wait(30) != 0 or job.stdout != "ready\ngot q\n":
            return False, f"{way}: exit code {job.wait(0)}, stdout {job.stdout!r}: {job.last_words()}"
    return True, "all four ran their steps, and then got the command"


main(test)
