#!/usr/bin/env python3
# Bug L113.
"""An unprivileged job's command writes a file that another user shares with it, and tries one that is not shared.
`restart` must put the first back, although it may set the mode of neither."""
import os, signal, sys
sys.dont_write_bytecode = True
from lab import STRANGER, USER, main, need, skip_unless, until

COMMAND = "test -e wait && echo new > shared; echo new > private; chmod 600 private"


def test(lab):
    program = lab.compile("../process/unusual_calls.c", lab.probe.with_name("calls"), "-pthread", f'-DAPPENDS="{COMMAND}"')
    files = [lab.file(f"home/run/{name}", "old", mode, STRANGER) for name, mode in [("shared", 0o666), ("private", 0o644)]]
    hold, wait, archive = lab.file("home/run/hold", ""), lab.file("home/run/wait", ""), lab.home / "archive"
    job = lab.start("run", "-n", 2, "--machines", 3, "--log-budget", "256M", "--checkpoint-every", "300ms",
                    "--archive", archive, "--archive-every", "600s", program, "command")
    need(until(lambda: "is in the archive" in job.text(), 60), "no set was archived: " + job.text())
    hold.unlink()
    need(until(lambda: "appended" in job.text(), 60) and files[0].read_text() == "new\n", "the command did not write: " + job.text())
    job.send_signal(signal.SIGINT)
    lab.finish(job)
    wait.unlink()
    said, found = lab.finish(again := lab.start("restart", archive)), [file.read_text() for file in files]
    return [f"`restart` exited with {again.returncode} and left {found}: {said}"] * ((again.returncode, found) != (0, ["old", "old"]))


skip_unless(os.geteuid() == 0, "it needs two users")
main(test, "the restart put back another user's file", [USER])
