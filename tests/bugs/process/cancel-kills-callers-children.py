#!/usr/bin/env python3
# Bug M337.
"""Cancelling must spare what a script has put in the background before its `exec holdfast run`."""
import sys
sys.dont_write_bytecode = True
from harness import *

SCRIPT = """set -m
watch() { echo $BASHPID > $1; while test -d "$PWD"; do sleep 0.1; done; }
watch alone &
true | watch piped &
until test -s alone -a -s piped && ! kill -0 $(jobs -p %2) 2>/dev/null; do sleep 0.05; done
exec "$@"
"""
PROGRAM = """import ctypes, time
ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL).MPI_Init(None, None)  # import mpi4py
open("began", "w").close(), time.sleep(600)
"""


def test(folder):
    cwd = fresh(folder, "run")
    job = subprocess.Popen(["bash", "-c", SCRIPT, "bash", HOLDFAST, "run", "-n", "1", sys.executable, "-c", PROGRAM], cwd=cwd,
                           stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    cleanups.append(lambda: stop(job))
    wait_for("the rank", (cwd / "began").exists)
    job.send_signal(signal.SIGINT)
    code = job.wait(60)
    killed = [name for name in ("alone", "piped") if not Path("/proc", (cwd / name).read_text().strip()).exists()]
    return not killed, f"exit code {code}, and killed: {killed}"


main(test)
