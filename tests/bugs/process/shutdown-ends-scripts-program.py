#!/usr/bin/env python3
# Bug E8.
"""A shutdown sends SIGTERM to the scripts as well as to the launcher. It must not reach the ranks."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, cwd, program = Pool(folder, 3, 1), fresh(folder, "run"), model(folder, 'puts("begun"), fflush(stdout), await("go"), puts("done");')
    job = Job(cwd, "-n", 1, script(cwd, f"echo $$ > group\n{program}"), pool=pool)
    job.until("the program runs", lambda: job.stdout)
    os.killpg(int((cwd / "group").read_text()), signal.SIGTERM)
    job.attach(pool)
    (cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "begun\ndone\n"), f"code {job.process.poll()}: {job.last_words()}"


main(test)
