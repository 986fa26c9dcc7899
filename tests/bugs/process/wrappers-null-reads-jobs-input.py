#!/usr/bin/env -S python3 -B
# Bug E104. Expected to fail.
"""A wrapper gives its rank a /dev/null that is open only for reading. The rank must read nothing. With --control it is open for both."""
import sys

from harness import CannotRun, Job, fresh, main
from short_models import model

MODE = "O_RDWR" if "--control" in sys.argv else "O_RDONLY"
WRAPPER = f"import os, subprocess, sys; subprocess.run(sys.argv[1:], stdin=os.open(os.devnull, os.{MODE}), check=True)"


def test(folder):
    program = model(folder, "for (int byte; (byte = getchar()) >= 0;) putchar(byte);")
    (deck := folder / "deck").write_text("the job's")
    with deck.open() as stdin:
        job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", WRAPPER, program, stdin=stdin)
    if job.wait(30) != 0:
        raise CannotRun(job.last_words())
    return not job.stdout, f"code 0, and the rank has read {job.stdout!r}"


main(test)
