#!/usr/bin/env python3
# Bug A107.
"""An empty scratch file is removed while the job has no launcher. `attach` must not end with 0 and another answer (P1)."""
import signal

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank) close(creat(argv[1], 0644));
    say("written"), await("end");
    if (!rank) puts(access(argv[1], F_OK) ? "gone" : "there");
}
'''


def scenario(desk):
    pool, scratch = desk.found(), desk.root / "tmp/scratch"
    job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE), scratch)
    job.until_printed("written")
    job.stop(signal.SIGTERM)
    scratch.unlink(), (desk.work / "end").touch()
    job = desk.start("attach", pool)
    return job.wait() == 1 and f"{scratch} is gone" in job.said(), f"code {job.code()}, {job.text()!r}: {job.said(1)}"


main(scenario)
