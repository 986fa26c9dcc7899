#!/usr/bin/env -S python3 -B
# Bug L841.
"""The launcher is killed when it has spooled a line and not shown it. A restart that goes back before that line must not begin with it."""
import fcntl
import os
import subprocess
import sys

from harness import HOLDFAST, cleanups, fresh, main, stop, wait_for

PROGRAM = """import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
while not os.path.exists("../word"): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
os.write(1, open("../word", "rb").read()), mpi.MPI_Finalize()
"""


def test(folder):
    cwd, archive, events = fresh(folder, "run"), folder / "archive", folder / "events"
    _, full = os.pipe()
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    options = "--machines", "3", "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", "--events", events
    launcher = subprocess.Popen([HOLDFAST, "run", "-n", "1", *options, sys.executable, "-c", PROGRAM], cwd=cwd,
                                stdin=subprocess.DEVNULL, stdout=full, start_new_session=True)
    cleanups.append(lambda: stop(launcher))
    wait_for("a set", lambda: events.exists() and '"archived"' in events.read_text())
    (folder / "draft").write_text("stale\n"), (folder / "draft").rename(folder / "word")
    wait_for("the line in the spool", lambda: any(b"stale" in it.read_bytes() for it in cwd.glob(".holdfast-undo-*/spool-*")))
    launcher.kill(), launcher.wait()
    (folder / "word").write_text("fresh\n")
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    return (again.returncode, again.stdout) == (0, "fresh\n"), f"code {again.returncode}, {again.stdout!r}"


main(test)
