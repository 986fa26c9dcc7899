#!/usr/bin/env python3
# Bug A40.
"""The bug: a second `restart` from one set calls the job's own open output replaced, and refuses.

The job had removed that file while it was open, so the first restart put back a copy.
"""
from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int log = open("log", O_WRONLY | O_CREAT, 0644);
    write(log, "first\n", 6);
    await("../go");
    write(log, "second\n", 7), fsync(log);
    printf("turn %ld\n", get("../turn")), fflush(stdout);
    await("../rotate");
    unlink("log"), close(log), say("rotated");
    await("../end");
}
'''


def scenario(desk):
    archive, turn, rotate = desk.root / "archive", desk.root / "turn", desk.root / "rotate"
    turn.write_text("1")
    job = desk.start("run", "--archive", archive, "--checkpoint-every", "3s", "-n", 1, desk.build("model", SOURCE))
    job.until_archived()
    (desk.root / "go").touch()
    job.until_printed("turn 1")
    if not CONTROL:
        rotate.touch()
        job.until_printed("rotated")
        rotate.unlink()
    job.stop()
    turn.write_text("2")
    job = desk.start("restart", archive)
    job.until_printed("turn 2")
    job.stop()
    rotate.touch()
    (desk.root / "end").touch()
    job = desk.start("restart", archive)
    return job.wait() == 0, f"code {job.code()}: {job.said(2)}"


main(scenario)
