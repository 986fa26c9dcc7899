#!/usr/bin/env python3
# Bug M132.
"""If a restored rank appends again to a log that stays its machine's, the code must not be 0. After a move it must."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, time
# A file that is open twice is not handed over.
log, other = open("log", "ab", 0), open("log", "ab", 0)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
log.write(b"1")
print("holding", flush=True)
while os.path.exists("hold"): mpi.MPI_Barrier(0x44000000); time.sleep(0.02)
log.write(b"2")
mpi.MPI_Finalize()
"""


def test(folder):
    pool = Pool(folder, machines=4, slots=1)
    for fault in ("kill", "move"):
        (hold := fresh(folder, fault) / "hold").touch()
        (hold.parent / "model.py").write_text(PROGRAM)
        job = Job(hold.parent, "-n", 1, "--checkpoint-every", "600s", PYTHON, "model.py", pool=pool)
        job.until("it holds", lambda: "holding" in job.stdout)
        if fault == "kill":
            job.kill_rank(0)
        else:
            other = subprocess.Popen("while sleep 0.002; do printf x >> log; done", shell=True, cwd=job.cwd, start_new_session=True)
            cleanups.append(lambda: stop(other))
            pool.move(job, 0)
            stop(other)
        hold.unlink()
        found = (job.wait(), (job.cwd / "log").read_text().replace("x", ""))
        if found != (0, "12") and not (fault == "kill" and found[0] == 1 and "some lines twice" in job.stderr):
            return False, f"{fault}: it gave {found}: {job.last_words()}"
    return True, "no line was doubled in silence"


main(test)
