#!/usr/bin/env python3
# Bug O3.
"""A job's end lets the next one start. That must touch no file while the first one's launcher could still make its last writes."""
import signal

from lab import check, main, until
from rig import expected, within


def scenario(lab):
    lab.found()
    ticker = lab.build("ticker")
    first = lab.start("run", "-n", 1, ticker, 10, 0, "gate")
    until("output", first.printed)
    second = lab.start("run", "-n", 1, "--after", "afterany:1", ticker, 10, 0, "file").says("the end of job 1")
    first.process.send_signal(signal.SIGSTOP)
    # It gives that launcher 6 s to finish, and then fences it.
    cancel = lab.start("cancel", 1)
    until("the second job's file", (lab.work / "result").exists)
    is_fenced = within(3, lambda: cancel.process.poll() is not None)
    check(is_fenced, "the second job has made a file before the first one's launcher was fenced")
    check(second.ends().printed() == (lab.work / "result").read_text() == expected(1, 10), "the output is wrong")


main(scenario)
