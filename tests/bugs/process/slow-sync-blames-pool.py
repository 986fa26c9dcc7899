#!/usr/bin/env python3
# Bug L24.
"""A launcher whose own sync takes 11 s must not say that the pool has lost its majority."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    cwd, trace = fresh(folder, "run"), folder / "trace"
    (cwd / "restart.txt").write_text("1000\n")
    (cwd / "job.sh").write_text(f"{build(folder, 'resumes.c')}\n")
    slowly = ["strace", "-f", "-b", "execve", "-o", trace, "-e", "trace=syncfs", "-e", "inject=syncfs:delay_enter=11s:when=1"]
    done = subprocess.run([*slowly, HOLDFAST, "run", "-q", "-n", "2", "sh", "job.sh"], cwd=cwd, stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=200)
    if done.returncode or "DELAYED" not in trace.read_text():
        raise CannotRun(f"no sync was delayed, or the job failed: {done.stderr[-400:]}")
    return "no majority" not in done.stderr, f"stderr has {done.stderr[-200:]!r}"


main(test)
