#!/usr/bin/env python3
# Bug E44.
"""A command's pipe ends early if its script is lost with the launcher. The job must not end with 0 then."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    program = model(folder, 'system("touch begun; wc -l <&7; until [ -e go ]; do sleep .05; done");')
    job = Job(cwd, "-n", 1, script(cwd, f"{program} 7< <(tail -f job.sh)"), pool=pool)
    job.until("the command", (cwd / "begun").exists)
    job.attach(pool)
    (cwd / "go").touch()
    return job.wait() == 1 and "may have been cut short" in job.stderr, f"code {job.process.poll()}: {job.last_words()}"


main(test)
