#!/usr/bin/env python3
# Bug W2.
"""The launcher dies between a write and its commit, and then the rank. A replay that writes elsewhere must not leave both."""
import os
import shutil
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HOLDFAST, CannotRun, Job, Pool, build, cleanups, fresh, is_descendant, main, stop, wait_for


def trial(folder, pool, program, differs):
    job = Job(fresh(folder, "run"), "-n", 1, "--checkpoint-every", "600s", program, pool=pool)
    job.until("the file is open", lambda: "opened" in job.stdout)
    marks, number, pid = job.cwd / "marks", job.until_event("accepted")["job"], job.where(0)["pid"]
    at_sync = ["strace", "-f", "-o", "/dev/null", "-P", marks, "-e", "inject=fsync,fdatasync:signal=KILL", "-p", str(job.process.pid)]
    tracer = subprocess.Popen(at_sync, stderr=subprocess.PIPE, text=True, start_new_session=True)
    cleanups.append(lambda: stop(tracer))
    if "attached" not in tracer.stderr.readline():
        print("skipped: this needs to trace the launcher")
        sys.exit(77)
    (folder / "write").touch()
    if job.wait() != -signal.SIGKILL or marks.read_bytes() != b"x" or not is_descendant(pid):
        raise CannotRun("the launcher did not die after the write")
    if differs:
        (folder / "replays").touch()
    os.kill(pid, signal.SIGKILL)
    wait_for("the rank's end", lambda: not is_descendant(pid))
    command = [HOLDFAST, "attach", "--pool", pool.addresses(), str(number)]
    attached = subprocess.run(command, cwd=job.cwd, env=pool.env, input="", capture_output=True, text=True, timeout=90, check=False)
    return attached.returncode, marks.read_bytes(), "rank 0 is not deterministic" in attached.stderr


def test(folder):
    if not shutil.which("strace"):
        raise CannotRun("strace is missing")
    program, pool = build(folder, "unrepeatable_place.c"), Pool(folder, machines=3, slots=1)
    found = [trial(fresh(folder, str(differs)), pool, program, differs) for differs in (False, True)]
    return found == [(0, b"x", False), (69, b"x", True)], f"code, bytes and blame of a like and an unlike replay: {found}"


main(test)
