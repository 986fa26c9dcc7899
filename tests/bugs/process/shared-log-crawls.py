#!/usr/bin/env python3
# Bug E32. Expected to fail.
# Needs idle cores, since it compares times.
"""Writes to a log that a script shares with a background command must not take ten times as long as appends to it."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    double began = MPI_Wtime();
    for (int line = 0; line < 300; line++) fputs("line\n", stderr);
    printf("%f", MPI_Wtime() - began), put("done", "");
"""


def test(folder):
    pool, program, times = Pool(folder, 3, 1), model(folder, BODY), []
    for way in ">", ">>":
        cwd = fresh(folder, f"run{len(way)}")
        job = Job(cwd, "-n", 1, script(cwd, f"exec 2{way} log; until [ -e done ]; do sleep 0.1; done &\n{program}"), pool=pool)
        job.wait()
        times.append(float(job.stdout))
    return times[0] < 10 * times[1], f"writes and appends take {times} s"


main(test)
