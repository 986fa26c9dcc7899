#!/usr/bin/env python3
# Bug A21.
"""Files that a job makes have the modes of its own umask, also after an `attach` with another (P1, P40)."""
import os
import signal

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { say("ready"); await("go"); if (!rank) put("a", 1), mkdir("b", 0777), system("echo >c"); }
'''


def scenario(desk):
    pool = desk.found()
    os.umask(0o077)
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    job.until_printed("ready")
    if not CONTROL:
        job.stop(signal.SIGTERM)
        os.umask(0o022)
        job = desk.start("attach", pool)
    (desk.work / "go").touch()
    if job.wait(30) != 0:
        raise Missed(job.said())
    modes = [oct((desk.work / it).stat().st_mode & 0o777) for it in "abc"]
    return modes == ["0o600", "0o700", "0o600"], modes


main(scenario)
