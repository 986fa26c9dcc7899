#!/usr/bin/env python3
# Bug L4.
"""The storage of a job on a local pool answers some calls with EIO: the opening of its result, the write there, and one to stdout.
The job must pause, say why, and end well. With the argument "sync", it is the sync of that file that fails."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, cwd, trace = build(folder, "writes_late.c"), fresh(folder, "run"), folder / "trace"
    calls = "fsync" if "sync" in sys.argv else "fstat,pwrite64,write"
    failing = ["strace", "-f", "-b", "execve", "-o", trace, "-P", cwd / "result", "-P", cwd / "stdout", "-e", f"inject={calls}:error=EIO:when=1..2"]
    with open(cwd / "stdout", "w") as stdout:
        done = subprocess.run([*failing, HOLDFAST, "run", "-n", "1", program], cwd=cwd, stdin=subprocess.DEVNULL, stdout=stdout,
                              stderr=subprocess.PIPE, text=True, timeout=200)
    if "INJECTED" not in trace.read_text():
        raise CannotRun(f"no call has failed: {done.stderr[-400:]}")
    is_right = done.returncode == 0 and [(cwd / name).read_text() for name in ("stdout", "result")] == ["holding\n", "the answer\n"]
    return is_right and "paused" in done.stderr, f"exit code {done.returncode}: {done.stderr[-400:]!r}"


main(test)
