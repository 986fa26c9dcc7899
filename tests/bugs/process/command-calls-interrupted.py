#!/usr/bin/env python3
# Bug L112.
"""With an archive, a command's `mkdir` must not fail with EINTR, which it never does on a local disk. One of its processes waits
in a call for the launcher, which stands still, when another makes a call and gets a signal. With the argument "storm", signals never cease.
The command drops the library that would retry the call. It gets that back in a storm, but not if it starts by way of the loader."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

QUEUED = """
print(os.getpid(), file=open("ready", "w"), flush=True)
while os.path.exists("stay"): time.sleep(0.01)
threading.Thread(target=os.mkdir, args=["first"]).start()
time.sleep(0.5)
signal.setitimer(signal.ITIMER_REAL, 2)
os.mkdir("second")
"""
STORM = """
signal.setitimer(signal.ITIMER_REAL, 5e-5, 5e-5)
try:
    for _ in range(200000): os.chmod("note.py", 0o644)
finally:
    signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test(folder):
    loader = "" if "storm" in sys.argv else "/lib64/ld-linux-x86-64.so.2"
    program, cwd = compile_cases(folder, f'-DAPPENDS="env -u LD_PRELOAD {loader} {Path(sys.executable).resolve()} -B note.py && echo fine"'), fresh(folder, "job")
    (cwd / "hold").touch(), (cwd / "stay").touch()
    (cwd / "note.py").write_text("import os, signal, threading, time\nsignal.signal(signal.SIGALRM, lambda *_: 0)" + (STORM if "storm" in sys.argv else QUEUED))
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    if "storm" not in sys.argv:
        job.until("the command runs", lambda: (cwd / "ready").exists())
        job.process.send_signal(signal.SIGSTOP)
        (cwd / "stay").unlink()
        time.sleep(3.5)
        job.process.send_signal(signal.SIGCONT)
    job.until("the command has run", lambda: "appended" in job.stdout, 120)
    job.wait()
    if "fine" not in job.stdout and "InterruptedError" not in job.stderr:
        raise CannotRun(job.stderr[-400:])
    return "fine" in job.stdout, "no call failed" if "fine" in job.stdout else "a call failed with EINTR"


main(test)
