#!/usr/bin/env python3
# Bug I165.
"""A shared library's static object begins a log, which rank 0 writes. Rank 1 is lost before its first checkpoint."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    wrong = []
    for kind, name, head in (1, "kept-open", ""), (2, "closed", "begun\n"):
        library = build(folder, "library_log.cpp", "-shared", "-fPIC", f"-DLIBRARY={kind}").rename(folder / f"bin/liblog{kind}.so")
        job = Job(fresh(folder, name), "--checkpoint-every", "1h", "-n", 2, build(folder, "library_log.cpp", library))
        history = job.cwd / "history"
        job.until("step 10", lambda it=history: it.exists() and "step 10\n" in it.read_text())
        if "--control" not in sys.argv:
            job.kill_rank(1)
        code, text = job.wait(), history.read_text()
        if (code, text) != (0, head + "".join(f"step {it}\n" for it in range(60))):
            wrong.append(f"{name}: code {code}, {text.count('step')} of 60 steps, {text.count(chr(0))} null bytes")
    return not wrong, "; ".join(wrong) or "each log is whole"


main(test)
