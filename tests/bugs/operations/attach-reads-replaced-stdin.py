#!/usr/bin/env python3
# Bug A17.
"""The file that is stdin is replaced, as by `sed -i` for the next run, before rank 0 reads it. After `attach` the rank must
read the old bytes, or `attach` must refuse (P58, P77, P1). --control replaces it too, but keeps the launcher."""
import signal
import subprocess

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { long v = 0; say("ready"); await("go"); if (!rank) scanf("%ld", &v), printf("read %ld\n", v); }
'''


def scenario(desk):
    pool = desk.found()
    (desk.work / "input").write_text("111\n")
    with open(desk.work / "input") as stdin:
        job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE), stdin=stdin)
    job.until_printed("ready")
    subprocess.run(["sed", "-i", "s/111/222/", desk.work / "input"], check=True)
    if not CONTROL:
        job.stop(signal.SIGTERM)
        job = desk.start("attach", pool)
    (desk.work / "go").touch()
    if job.wait(30) is None:
        raise Missed(job.said())
    return job.code() == 75 or "read 111" in job.text(), f"code {job.code()}, {job.text()!r}; {job.said()}"


main(scenario)
