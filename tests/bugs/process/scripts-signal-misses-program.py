#!/usr/bin/env python3
# Bug E8.
"""A script's SIGUSR1 reaches its own program and no other, and the script gets the program's code."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

HANDLER = "volatile sig_atomic_t asked; void note(int number) { asked++; }"
BODY = r"""
    signal(SIGUSR1, note), barrier(), put("running", "");
    for (int step = 0; rank && step < 1000 && !asked; step++) usleep(20000);
    barrier(), printf("%d:%d\n", rank, asked);
"""
ASK = "if [ $PMI_RANK = 1 ]; then until [ -e running ]; do sleep 0.1; done; kill -USR1 $!; fi"


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 2, script(cwd, f"{model(folder, BODY, HANDLER)} &\n{ASK}\nwait $!"))
    code, lines = job.wait(), sorted(job.stdout.split())
    return (code, lines) == (0, ["0:0", "1:1"]), f"exit code {code}, and the ranks' counts of signals are {lines}"


main(test)
