#!/usr/bin/env python3
# Bug M11.
"""If `attach` finds that another program has a rank's lock, it must refuse. After `--force` the job must not end with 0, not even
under a later launcher."""
import fcntl
import select
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, fcntl, os, time
(mpi := ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)).MPI_Init(None, None)
fcntl.flock(file := open("locked", "w"), fcntl.LOCK_EX)
for number in range(2):
    with open(f"answer{number}", "w") as answer: os.fsync(answer)
    print("asks", number, flush=True)
    while not os.path.exists(f"question{number}"): time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    job = Job(fresh(folder, "run"), "-n", 1, PYTHON, "-c", PROGRAM, pool=pool)
    job.until("it has the lock", lambda: "asks" in job.stdout)

    def attach(number, *options):
        (job.cwd / f"question{number}").touch()
        with open(folder / "said", "ab") as said:
            process = subprocess.Popen([HOLDFAST, "attach", *options, "--pool", pool.addresses()], cwd=job.cwd, env=pool.env,
                                       stdin=subprocess.DEVNULL, stdout=said, stderr=said, start_new_session=True)
        cleanups.append(lambda: stop(process))
        return process

    # The keeper is lost with its launcher.
    children = subprocess.run(["pgrep", "-P", str(job.process.pid)], capture_output=True, text=True).stdout.split()
    lost = [os.pidfd_open(int(pid)) for pid in children]
    job.process.kill()
    job.process.wait()
    for process in lost:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        select.select([process], [], [])
    with open(job.cwd / "locked") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if attach(0).wait(60) != 1 or "another process has a rank's lock" not in (folder / "said").read_text():
            return False, "`attach` did not refuse: " + (folder / "said").read_text()
        launcher = attach(0, "--force")
        wait_for("the new launcher", lambda: "asks 1" in (folder / "said").read_text())
    launcher.kill()
    launcher.wait()
    code, said = attach(1).wait(60), (folder / "said").read_text()
    return code == 1 and "has had a rank's lock" in said, f"exit code {code}: {said.splitlines()[-1]}"


main(test)
