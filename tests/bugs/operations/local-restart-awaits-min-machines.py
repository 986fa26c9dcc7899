#!/usr/bin/env python3
# Bug O103.
"""`restart` goes on "on any pool", and without --pool on a local one (P45). --control leaves out --min-machines."""
from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { await("end"); say("done"); }'


def scenario(desk):
    archive, pool = desk.root / "archive", desk.found(4)
    job = desk.start("run", pool, "-n", 4, *([] if CONTROL else ["--min-machines=4"]), "--checkpoint-every", "1s", "--archive", archive,
                     desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    job.stop()
    desk.crash(*desk.agents)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    return again.wait() == 0, f"code {again.code()}; {again.said(2)}"


main(scenario)
