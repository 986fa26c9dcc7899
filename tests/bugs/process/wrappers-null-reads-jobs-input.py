#!/usr/bin/env -S python3 -B
# Bug E104.
"""A wrapper gives its rank a /dev/null that is open only for reading. The rank must read nothing. With --control it is open for both."""
import sys

from harness import CannotRun, Job, fresh, main
from short_models import model

MODE = "O_RDWR" if "--control" in sys.argv else "O_RDONLY"
WRAPPER = f"import os, subprocess, sys; subprocess.run(sys.argv[1:], stdin=os.open(os.devnull, os.{MODE}), check=True)"


def test(folder):
    program = model(folder, "for (int byte; (byte = getchar()) >= 0;) putchar(byte);")
    (deck := folder / "deck").write_text("the job's")
    shell = ["--env", "HOLDFAST_SCRIPTS=machine", "sh", "-c"]
    cases, wrong = [([sys.executable, "-c", WRAPPER], ""), ([*shell, "$0 </dev/null"], ""), ([*shell, "$0 </dev/stdin"], "the job's")], []
    for index, (words, right) in enumerate(cases):
        with deck.open() as stdin:
            job = Job(fresh(folder, f"run{index}"), "-n", 1, *words, program, stdin=stdin)
        if job.wait(30) != 0:
            raise CannotRun(job.last_words())
        if job.stdout != right:
            wrong.append(f"under {words[-1]!r} the rank has read {job.stdout!r}")
    return not wrong, "; ".join(wrong) or "each rank has read what its wrapper gave it"


main(test)
