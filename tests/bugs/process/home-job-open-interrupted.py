#!/usr/bin/env python3
# Bug X311.
"""In the home folder, a timer's signal makes no `open` of a restored rank fail."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "home") / "hold").touch()
    program = build(folder, "opens_amid_signals.c")
    job = Job(hold.parent, "--allow-write", hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", program, env={"HOME": str(hold.parent)})
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    code = job.wait()
    return (code, job.stdout) == (0, "0 of the machine's, 0 of the job's\n"), f"exit code {code}, and these failed: {job.stdout.strip() or job.last_words()}"


main(test)
