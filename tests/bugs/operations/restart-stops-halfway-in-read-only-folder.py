#!/usr/bin/env python3
# Bug A20.
"""As a user other than root, a job unlocks its results folder, adds a file, and makes it read-only again. `restart` must
work (P45, P115). --control leaves the folder writable."""
from desk import CONTROL, PRELUDE, Missed, heed_modes, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("begin");
    if (!rank) chmod("results", 0755), put("results/day1", 1), chmod("results", argv[1] ? 0755 : 0555), put("summary", 1);
    say("done"); await("end");
}
'''


def scenario(desk):
    pool, archive = desk.found(), desk.root / "archive"
    (desk.work / "results").mkdir(0o555)
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE), *(["w"] if CONTROL else []))
    job.until_archived()
    (desk.work / "begin").touch()
    job.until_printed("done")
    job.stop()
    (desk.work / "end").touch()
    job = desk.start("restart", pool, archive)
    if job.wait(30) is None:
        raise Missed(job.said())
    there = (desk.work / "summary").exists()
    return there and job.code() == 0, f"code {job.code()}, summary is there: {there}; {job.said()}"


heed_modes()
main(scenario)
