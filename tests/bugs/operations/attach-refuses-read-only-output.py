#!/usr/bin/env python3
# Bug A14.
"""A rank makes its output with mode 0444 and keeps it open for writing. The launcher is killed. A standby must take over
by itself (P41, P40).

--control uses mode 0644. Root may open any file, so as root this runs Holdfast without that capability.
"""
import signal

from desk import CONTROL, PRELUDE, Missed, heed_modes, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int file = rank ? -1 : open("result", O_WRONLY | O_CREAT, (int)strtol(argv[1], NULL, 8));
    if (!rank) dprintf(file, "first\n");
    say("open");
    await("end");
    if (!rank) dprintf(file, "second\n"), close(file);
}
'''


def scenario(desk):
    pool = desk.found()
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE), 644 if CONTROL else 444)
    job.until_printed("open")
    standby = desk.start("attach", pool, "--standby")
    standby.until("the standby", lambda: "standing by" in standby.said())
    job.stop(signal.SIGKILL)
    (desk.work / "end").touch()
    if standby.wait(90) is None:
        raise Missed(f"the standby does not end: {standby.said()}")
    text = (desk.work / "result").read_text()
    return standby.code() == 0 and text == "first\nsecond\n", f"the standby gives {standby.code()} and {text!r}: {standby.said(1)}"


heed_modes()
main(scenario)
