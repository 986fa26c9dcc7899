#!/usr/bin/env python3
# Bug A51.
"""A rank has an input open, which another program then replaces. The job stops, its directory is moved to a new disk with `cp -a`,
and it is restarted. That must refuse, or read one version (P45, P1). --control leaves the directory where it is.
"""
import shutil
import signal
import subprocess

from desk import CONTROL, PRELUDE, Missed, main, note

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char line[] = "read ??";
    int input = open("forcing", O_RDONLY);
    pread(input, line + 5, 1, 0), say("begun"), await("end");
    pread(input, line + 6, 1, 8 << 20), say(line);
}
'''


def scenario(desk):
    archive = desk.root / "archive"
    desk.deliver("forcing", "A" * (9 << 20))
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s", desk.build("model", SOURCE))
    job.until_printed("begun")
    job.until_archived(2)
    job.stop(signal.SIGTERM)
    desk.deliver("forcing", "B" * (10 << 20))
    if not CONTROL:
        old = desk.work.rename(desk.root / "old")
        subprocess.run(["cp", "-a", old, desk.work], check=True)
        shutil.rmtree(old)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(90) is None:
        raise Missed(f"the restart does not end: {again.said()}")
    note(again.said(9))
    return "AB" not in again.text(), f"code {again.code()}, and it prints {again.text()!r}"


main(scenario)
