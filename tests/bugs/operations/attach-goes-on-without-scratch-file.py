#!/usr/bin/env python3
# Bug A107.
"""A closed scratch file is removed while the job has no launcher. `attach` must not end with 0 and another sum (P1)."""
import signal

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank) put(argv[1], 40);
    say("written"), await("end");
    if (!rank) printf("sum %ld\n", get(argv[1]) + 2);
}
'''


def scenario(desk):
    pool, scratch = desk.found(), desk.root / "tmp/scratch"
    job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE), scratch)
    job.until_printed("written")
    job.stop(signal.SIGTERM)
    scratch.unlink(), (desk.work / "end").touch()
    job = desk.start("attach", pool)
    return job.wait() != 0 or "sum 42" in job.text(), f"code {job.code()}, {job.text()!r}"


main(scenario)
