#!/usr/bin/env python3
# Bug A102.
"""`restart` gives files back their times, also after a command has changed them (P45, P82). The model marks its input as new by
`touch -c`, and rebuilds what is older than that. --control uses plain `touch`. With "xattr", the mark is an extended attribute."""
import os
import sys

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!rank) system(argv[1]), system(argv[2]);
    say("marked");
    await("end");
}
'''
COMMANDS = ["if [ in -nt grid ]; then echo rebuilt > grid; fi", "touch in" if CONTROL else "touch -c in"]
if "xattr" in sys.argv and not CONTROL:
    COMMANDS = ["""python3 -c 'import os; exit(len(os.listxattr("in")))' || echo rebuilt > grid""",
                """python3 -c 'import os; os.setxattr("in", "user.new", b"1")'"""]


def scenario(desk):
    for name, time in (("in", 1e9), ("grid", 1.1e9)):
        (desk.work / name).write_text("first\n")
        os.utime(desk.work / name, (time, time))
    archive = desk.root / "archive"
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE), *COMMANDS)
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until_printed("marked")
    job.stop()
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait() is None:
        raise Missed(again.said())
    grid = (desk.work / "grid").read_text()
    return grid == "first\n", f"code {again.code()}, and grid has {grid!r}"


main(scenario)
