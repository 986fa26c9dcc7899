#!/usr/bin/env python3
# Bug A19.
"""A job was launched with stdin from /dev/null, so rank 0 must read nothing, also after `attach` (P58, P1).
--control gives `attach` /dev/null too."""
import signal

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { long v = 0; say("ready"); await("go"); if (!rank) scanf("%ld", &v), printf("read %ld\n", v); }
'''


def scenario(desk):
    pool = desk.found()
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    job.until_printed("ready")
    job.stop(signal.SIGTERM)
    (desk.root / "list").write_text("222\n")
    with open("/dev/null" if CONTROL else desk.root / "list") as stdin:
        job = desk.start("attach", pool, stdin=stdin)
    (desk.work / "go").touch()
    if job.wait(30) != 0:
        raise Missed(job.said())
    return "read 0" in job.text(), f"code 0, {job.text()!r}; {job.said()}"


main(scenario)
