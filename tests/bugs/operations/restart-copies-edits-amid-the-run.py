#!/usr/bin/env python3
# Bug L120.
"""The user edits and replaces files of a job that then goes on writing. `restart` must keep a copy of those, and of no others."""
import signal
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void patch(const char *name) { int file = open(name, O_WRONLY); write(file, "9", 1), close(file); }
static void model(char **argv) {
    await("begin");
    put("edited", 1), put("replaced", 1), put("own", 1), patch("old"), patch("again"), system("echo 1 > commands; echo 1 > its");
    say("first"), await("on");
    patch("again"), put("own", 2), access("own", F_OK), say("second"), await("end");
}
'''
EDITED = {"edited", "old", "again", "commands"}


def scenario(desk):
    archive = desk.root / "archive"
    for name in "old", "again":
        (desk.work / name).write_text("0" * 20)
    job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until_archived()
    (desk.work / "begin").touch()
    job.until_printed("first")
    time.sleep(0.5)
    for name in EDITED:
        with open(desk.work / name, "r+") as file:
            file.write("  the user's")
    desk.deliver("replaced", "the user's")
    (desk.work / "on").touch()
    job.until_printed("second")
    job.stop(signal.SIGTERM)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    code = again.wait(90)
    copies = {it.name: "the user's" in it.read_text() for it in desk.work.glob(".*removed*/*/*") if str(it) in again.said(99)}
    return (code, copies) == (0, dict.fromkeys(EDITED | {"replaced"}, True)), f"code {code}, and copies of {sorted(copies)}"


main(scenario)
