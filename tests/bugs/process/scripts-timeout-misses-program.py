#!/usr/bin/env python3
# Bug E8. Expected to fail.
"""The SIGTERM of a script's `timeout` must reach the program."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

HANDLER = "volatile sig_atomic_t asked; void note(int number) { asked = 1; }"
BODY = r"""
    signal(SIGTERM, note);
    for (int step = 0; step < 200 && !asked; step++) usleep(20000);
    printf("%d", asked);
"""


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"timeout --preserve-status 2 {model(folder, BODY, HANDLER)}"))
    return (job.wait(), job.stdout) == (0, "1"), f"code {job.process.poll()}, and the program has had {job.stdout} signals"


main(test)
