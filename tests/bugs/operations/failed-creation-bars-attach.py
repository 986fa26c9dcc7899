#!/usr/bin/env -S python3 -B
# Bug O182.
"""A rank tries to make a scratch file in a folder of /tmp that does not exist, and does without it. Neither `attach` nor `restart`
may ask for that file. With --control the rank does not try."""
import signal

from desk import CONTROL, PRELUDE, main, within

SOURCE = PRELUDE + r'''
static void model(char **argv) { if (!rank && argv[1]) fopen(argv[1], "w"); say("tried"), await("end"), say("done"); }
'''


def scenario(desk):
    pool, archive = desk.found(3), desk.root / "archive"
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s",
                     desk.build("model", SOURCE), *([] if CONTROL else [f"/tmp/absent-{desk.mark}/scratch"]))
    job.until_printed("tried")
    job.until_archived(2)
    job.stop(signal.SIGKILL)
    attach = desk.start("attach", pool)
    within(30, lambda: attach.events("archived") or attach.code() is not None)
    has_attached = attach.code() is None
    desk.ask("cancel", pool, 1), attach.wait()
    (desk.work / "end").touch()
    restart = desk.start("restart", pool, archive)
    return restart.wait() == 0 and has_attached, f"attach: {attach.said(1)}; restart, code {restart.code()}: {restart.said(1)}"


main(scenario)
