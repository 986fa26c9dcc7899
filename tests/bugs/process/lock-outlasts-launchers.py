#!/usr/bin/env python3
# Bug M11.
"""A program that waits for a rank's lock must not get it between two launchers, and must get it once the job is cancelled."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, fcntl, os, time
ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL).MPI_Init(None, None)
fcntl.flock(file := open("locked", "w"), fcntl.LOCK_EX)
for number in range(100):
    open(f"answer{number}", "w").close()
    while not os.path.exists(f"question{number}"): time.sleep(0.02)
"""


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    job = Job(fresh(folder, "run"), "-n", 1, PYTHON, "-c", PROGRAM, pool=pool)
    job.until("it has the lock", (job.cwd / "answer0").exists)

    def start(*words):
        process = subprocess.Popen(words, cwd=job.cwd, env=pool.env, stdin=subprocess.DEVNULL, start_new_session=True)
        cleanups.append(lambda: stop(process))
        return process

    def attach(number, *options):
        (job.cwd / f"question{number}").touch()
        launcher = start(HOLDFAST, "attach", "--quiet", *options, "--pool", pool.addresses())
        wait_for("the new launcher", (job.cwd / f"answer{number + 1}").exists)
        return launcher

    def end(launcher, number):
        launcher.send_signal(number)
        launcher.wait()

    # As on another computer, the next launcher cannot reach the keeper.
    end(job.process, signal.SIGKILL)
    for record in job.cwd.glob(".*/keeper"):
        record.write_bytes(bytes(32))
    if (refused := pool.ask("attach")).returncode != 1 or "locked has lapsed" not in refused.stderr:
        return False, f"the lock was free between two computers, and `attach` said: {refused.stderr}"
    launcher = attach(0, "--force")
    waiter = start("flock", "locked", "true")
    for number, ending in enumerate([signal.SIGKILL, signal.SIGTERM], 1):
        end(launcher, ending)
        launcher = attach(number)
        if waiter.poll() is not None:
            return False, f"another program has had the lock, after {ending.name} to the launcher"
    end(launcher, signal.SIGKILL)
    wait_for("the job's end", lambda: pool.ask("cancel", 1).returncode == 0)
    return waiter.wait(20) == 0, "the lock was kept until the job was cancelled"


main(test)
