#!/usr/bin/env -S python3 -B
# Bug M12.
"""A child tells its rank what it has appended to a file. If it must run again, the two still agree, or the job stops."""
import sys

from harness import Job, fresh, main

# The handler bars a transcript, and the socket a checkpoint.
PROGRAM = """import ctypes, os, signal, socket, subprocess, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
kept = socket.socket(), signal.signal(signal.SIGCHLD, lambda *_: None)
told = subprocess.check_output("date +%N | tee -a log", shell=True, text=True)
open("holding", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
print(told == open("log").read())
mpi.MPI_Finalize()
"""


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(), job.stdout
    is_stopped = found == (1, "") and "child process" in job.last_words()
    return found == (0, "True\n") or is_stopped and "MUST_GO_ON" not in globals(), f"it gave {found}"


main(test)
