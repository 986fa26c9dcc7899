#!/usr/bin/env python3
# Bug R434.
"""A stranger's SIGTERM reaches a program whose handler does nothing. A wrapper waits for it, or its child has appended to a file.
The job must not end of that. With --control no signal is sent."""
import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, build, fresh, is_descendant, main, wait_for

WRAPPER = ["/usr/bin/python3", "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))"]


def read(pid, name):
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except OSError:
        return ""


def is_pending(pid):
    return any(int(line.split()[1], 16) >> (signal.SIGTERM - 1) & 1 for line in read(pid, "status").splitlines() if "Pnd:" in line)


def test(folder):
    program, wrong = build(folder, "notes_sigterm.c"), []
    for name, command in {"wrapper": [*WRAPPER, program], "child": [program, "child"]}.items():
        job = Job(fresh(folder, name), "-n", 1, *command)
        job.until("the start", (job.cwd / "ready").exists)
        pid = job.where(0)["pid"]
        if read(pid, "comm") != "notes_sigterm\n":
            pids = (int(it.name) for it in Path("/proc").glob("[0-9]*"))
            pid = min(it for it in pids if read(it, "comm") == "notes_sigterm\n" and is_descendant(it))
        if "--control" not in sys.argv:
            os.kill(pid, signal.SIGTERM)
        wait_for("its delivery", lambda pid=pid: not is_pending(pid))
        (job.cwd / "gate").touch()
        if (job.wait(), job.stdout) != (0, "complete\n"):
            wrong.append(f"{name}: code {job.process.poll()}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "both jobs were completed"


main(test)
