#!/usr/bin/env python3
# Bug R432.
"""A stranger's SIGTERM must not stop the solver early with code 0: whether a wrapper would pass it on, the program takes it by
sigwait, or its sender has ended while the rank has a child. What the job itself sends must still arrive."""
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, build, fresh, is_descendant, main, wait_for

FORWARDS = """import signal, subprocess, sys
child = subprocess.Popen(sys.argv[1:])
signal.signal(signal.SIGTERM, lambda *_: child.terminate())
open("handled", "w").close()
sys.exit(child.wait())
"""
# What /proc shows of a thread that runs, or waits for the supervisor in `kill` or `seccomp`.
UNDER_WAY = "running", "62", "317"


def has_taken_signal(pid):
    """Whether it is gone, or all its threads sleep with nothing pending, and not on the way to passing it on."""
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        lines = [line.split() for task in tasks for line in (task / "status").read_text().splitlines()]
        if any((task / "syscall").read_text().split()[0] in UNDER_WAY for task in tasks):
            return False
    except (FileNotFoundError, ProcessLookupError):
        return True
    is_pending = any(int(it[1], 16) >> (signal.SIGTERM - 1) & 1 for it in lines if it[0] in ("SigPnd:", "ShdPnd:"))
    return not is_pending and all(it[1] in "SZ" for it in lines if it[0] == "State:")


def parent(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def run(cwd, command, is_for_wrapper, is_strangers=True):
    job = Job(cwd, "-n", 1, *command)
    ready = cwd / "ready"
    job.until("the start", lambda: ready.exists() and (FORWARDS not in command or (cwd / "handled").exists()))
    if is_strangers:
        target = find_program()
        target = parent(target) if is_for_wrapper else target
        subprocess.run(["sh", "-c", f"kill -TERM {target}"], check=True)
        (cwd / "sent").touch()
        wait_for("its delivery", lambda: has_taken_signal(target))
        (cwd / "gate").touch()
    return job.wait(), job.stdout


def is_program(pid):
    try:
        return Path(f"/proc/{pid}/comm").read_text() == "takes_sigterm\n" and is_descendant(pid)
    except OSError:
        return False


def find_program():
    pids = (int(it.name) for it in Path("/proc").glob("[0-9]*"))
    return next(it for it in pids if is_program(it) and not is_program(parent(it)))


def test(folder):
    program, wrong = build(folder, "takes_sigterm.c", "-pthread"), []
    ways = {
        "timeout": (["timeout", 3600, program, "handler"], True),
        "python": (["/usr/bin/python3", "-c", FORWARDS, program, "handler"], True),
        "nested": (["/usr/bin/python3", "-c", FORWARDS, "timeout", 3600, program, "handler"], True),
        "sigwait": ([program, "wait"], False),
        "sigwait-in-wrapper": (["timeout", 3600, program, "wait"], False),
        "child": ([program, "child"], False),
        "own-to-wrapper": (["timeout", 3600, program, "parent"], True, False),
        "own-timeout": (["timeout", "--preserve-status", 3600, program, "alarm"], True, False),
        "own-to-sigwait": ([program, "self"], False, False),
    }
    for name, way in ways.items():
        if (result := run(fresh(folder, name), *way)) != (0, "stopped\n" if name.startswith("own") else "complete\n"):
            wrong.append(f"{name}: {result}")
    return not wrong, "; ".join(wrong) or "only the job's own signals stopped it"


main(test)
