#!/usr/bin/env python3
# Bug V100.
"""A script has a lock while its program runs: a `flock` that the program has too, or that only its parent has, or a record lock
from before an `exec`. No other program may get it, and if it lapses with the launcher and the keeper, `attach` must refuse."""
import signal
import subprocess
import sys

from desk import PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { say("running"), await("end"); }'
RECORDS = "import fcntl, os; guard = os.open('guard', os.O_RDWR | os.O_CREAT); fcntl.lockf(guard, fcntl.LOCK_EX | fcntl.LOCK_NB)"


def scenario(desk):
    pool, model, flock = desk.found(), desk.build("model", SOURCE), ["flock", "-n", "guard", "true"]
    (desk.work / "lock.py").write_text(f"{RECORDS}; os.set_inheritable(guard, True); os.execv('{model}', ['model'])")
    cases = [(f"exec 9> guard; flock 9\n{model}\n", flock), (f"flock -o guard {model}\n", flock),
             ("exec /usr/bin/python3 lock.py\n", [sys.executable, "-c", RECORDS])]
    for number, (script, probe) in enumerate(cases, 1):
        (desk.work / "run.sh").write_text(script)
        job = desk.start("run", pool, "-n", 1, "sh", "run.sh")
        job.until_printed("running")
        if subprocess.run(probe, cwd=desk.work, capture_output=True, check=False).returncode == 0:
            return False, f"the lock of {script!r} is free"
        desk.signal_all([job.process], signal.SIGKILL)
        job.wait(), (desk.work / "end").touch()
        job = desk.start("attach", pool, number)
        if job.wait() == 0 or "guard has lapsed" not in job.said():
            return False, f"after {script!r}, attach gave {job.code()}: {job.said()}"
        desk.ask("cancel", pool, number), (desk.work / "end").unlink()
    return True, "each lock held, and its lapse was refused"


main(scenario)
