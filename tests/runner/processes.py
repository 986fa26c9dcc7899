"""Runs one command on some cores, and measures it."""
import contextlib
import os
import select
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from . import ROOT

SECONDS_TO_END = 60
INTERRUPTION = os.eventfd(0)


@dataclass
class Run:
    code: int | None
    """None if it ran out of time."""
    output: str
    began: float
    seconds: float
    cpu_seconds: float


def namespaces():
    user = ["--user", "--map-current-user", "--keep-caps"] if os.geteuid() else []
    return ["unshare", *user, "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "--ipc"]


def need_namespaces():
    tried = subprocess.run([*namespaces(), "true"], capture_output=True, text=True, check=False)
    if tried.returncode:
        sys.exit(f"Each test gets namespaces of its own, so run as root or allow user namespaces: {tried.stderr.strip()}")


@contextlib.contextmanager
def interrupted_afterwards():
    """Commands that still run when this block is left, as by Ctrl-C, are treated as if their time were up."""
    try:
        yield
    finally:
        os.eventfd_write(INTERRUPTION, 1)


def ends_within(process, seconds, *interruptions):
    with open(os.pidfd_open(process.pid), "rb") as handle:
        return handle in select.select([handle, *interruptions], [], [], seconds)[0]


def run(command, cores, seconds_max=None, cwd=ROOT, is_shown=False):
    """When its time is up, the command's stdin ends, and a minute later it is killed."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        began, sink = time.monotonic(), None if is_shown else output
        process = subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *command], cwd=cwd,
                                   stdin=subprocess.PIPE if seconds_max else subprocess.DEVNULL, stdout=sink, stderr=sink)
        is_in_time = ends_within(process, seconds_max, INTERRUPTION)
        if process.stdin:
            process.stdin.close()
        if not ends_within(process, SECONDS_TO_END):
            process.kill()
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        code = process.returncode if is_in_time else None
        return Run(code, output.read(), began, time.monotonic() - began, usage.ru_utime + usage.ru_stime)


def run_isolated(command, cores, seconds_max, cwd=ROOT, keeps_remains=False):
    """The command has its own processes, network, mounts, System V objects, home and temporary folders."""
    with tempfile.TemporaryDirectory(prefix="test-", ignore_cleanup_errors=True) as scratch:
        init = [sys.executable, "-I", "-S", Path(__file__).with_name("init.py"), scratch]
        ended = run([*namespaces(), *init, *command], cores, seconds_max, cwd)
        if ended.code is None:
            ended.output += f"\nIt was interrupted after {ended.seconds:.0f} s."
        if keeps_remains and ended.code != 0:
            remains = Path(scratch, "tmp").rename(tempfile.mkdtemp(prefix="failed-test-"))
            ended.output += f"\nWhat it left in its /tmp is in {remains}."
        return ended
