#!/usr/bin/env python3
# Bug A51.
"""A job's directory is copied without its times, and then again with them. `restart` must name just the open and renamed inputs that were
replaced by others of their size, and go on unforced once their bytes are back."""
import subprocess
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    open("same.in", O_RDONLY), open("other.in", O_RDONLY), open("update.in", O_RDWR), open("empty", O_CREAT | O_RDWR, 0600);
    say("begun"), await("go");
    if (!rank) rename("first", "same.done"), rename("second", "other.done"), rename("link", "link.done");
    say("renamed"), await("end");
}
'''
NAMES = ["same.in", "other.in", "update.in", "empty", "same.done", "other.done", "link.done"]


def scenario(desk):
    archive, work = desk.root / "archive", desk.work
    for name in *NAMES[:3], "first", "second":
        (work / name).write_text("old\n")
    (work / "link").symlink_to("nowhere")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (work / "go").touch()
    job.until_printed("renamed")
    job.stop()
    (work / "end").touch()
    outcomes = []
    for text, option in ("new\n", "-r"), ("old\n", "-a"):
        for name in "other.in", "other.done":
            desk.deliver(name, text)
        time.sleep(0.1)
        subprocess.run(f"mv work old && cp {option} old work && rm -rf old", shell=True, cwd=desk.root, check=True)
        again = desk.start("restart", archive)
        outcomes.append((again.wait(120), [name for name in NAMES if name in again.said()]))
    return outcomes == [(1, ["other.in", "other.done"]), (0, [])], f"codes and named files: {outcomes}; {again.said(1)}"


main(scenario)
