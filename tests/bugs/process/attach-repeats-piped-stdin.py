#!/usr/bin/env python3
# Bug L41.
"""Rank 0 reads a pipe. An `attach` without that input, or with another, must leave the job waiting, and one with the same must finish it."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

INPUT = bytes(range(256)) * (12 << 10)


def test(folder):
    (folder / "input").write_bytes(INPUT)
    (hold := fresh(folder, "run") / "hold").touch()
    program, pool = compile_cases(folder), Pool(folder, machines=3, slots=1)
    writer = subprocess.Popen(["cat", folder / "input"], stdout=subprocess.PIPE)
    cleanups.append(lambda: (writer.kill(), writer.wait()))
    job = Job(hold.parent, "-n", 1, program, "input", pool=pool, stdin=writer.stdout)
    job.until("it holds", lambda: "holding\n" in job.stdout)
    job.process.terminate(), job.wait(), hold.unlink()
    command, inputs = [HOLDFAST, "attach", "--pool", pool.addresses(), "1"], [{"stdin": subprocess.DEVNULL}, {"input": INPUT[1:]}, {"input": INPUT}]
    done = [subprocess.run(command, cwd=job.cwd, env=pool.env, capture_output=True, timeout=60, **it) for it in inputs]
    codes, stdout = [it.returncode for it in done], b"".join(it.stdout for it in done)
    return (codes, stdout) == ([75, 75, 0], b"result %d\n" % len(INPUT)), f"codes {codes}, stdout {stdout!r}: {done[0].stderr[:200]!r}"


main(test)
