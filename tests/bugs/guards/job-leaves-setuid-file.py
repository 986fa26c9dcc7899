#!/usr/bin/env python3
# Bug J9. Expected to fail.
"""A job gives a text file in /tmp the mode 4755, which outlasts it. Nothing is executed. The control asks for 755."""
from pathlib import Path

from lab import CONTROL, USER, main, need


def test(lab):
    mode, found = "755" if CONTROL else "4755", []
    text = lab.run("run", "-n", 1, lab.probe, "write", "/tmp/by-rank", "marker\n", "chmod", mode, "/tmp/by-rank",
                   "system", f"echo marker > /tmp/by-command; chmod {mode} /tmp/by-command",
                   "child", f"echo marker > by-child; chmod {mode} by-child")
    for path in [Path("/tmp/by-rank"), Path("/tmp/by-command"), lab.job / "by-child"]:
        need(path.exists(), "the job did not run: " + text)
        status = path.stat()
        found += [f"{path.name} has mode {status.st_mode & 0o7777:o} and the launcher's user"] * (
            status.st_mode & 0o4000 != 0 and status.st_uid == USER)
    return found


main(test, "the job left no set-user-ID file")
