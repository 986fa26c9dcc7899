#!/usr/bin/env python3
# Bug M40.
"""A shared mapping shows a write of which its rank hears by a lock, or by a file and then a message. The rank is then lost."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, fcntl, mmap, os, sys, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
rank, how, WORLD, BYTE = int(os.environ["PMI_RANK"]), sys.argv[1], 0x44000000, 0x4c00010d
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
if rank == 0:
    with open("table", "rb") as file:
        others = [mmap.mmap(os.open("lock", os.O_RDONLY), 0, prot=mmap.PROT_READ) for _ in range(80 * (how == "many"))]
        table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
lock = open("lock")
if rank == 2: fcntl.flock(lock, fcntl.LOCK_EX)
mpi.MPI_Barrier(WORLD)
if rank == 0: open("mapped", "w").close()
if rank == 2:
    wait_for("mapped")
    if how == "background": os.system("(sleep 0.2; printf 2 1<> table; touch written) > /dev/null 2>&1 &")
    elif how != "outside":
        os.chmod("table", 0o644)
        with open("table", "r+") as file: file.write("2")
        open("written", "w").close()
    lock.close()
if how == "lock" and rank == 0: fcntl.flock(lock, fcntl.LOCK_EX)
elif how == "outside" and rank == 0: wait_for("written")
elif rank == 0: mpi.MPI_Recv(None, 0, BYTE, 1, 0, WORLD, ctypes.c_void_p(1))
elif rank == 1 and how in ("relayed", "background", "read-only", "many"): wait_for("written"), mpi.MPI_Send(None, 0, BYTE, 0, 0, WORLD)
if rank == 0: print("result", table[:].decode(), flush=True)
wait_for("go")
mpi.MPI_Barrier(WORLD)
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for how in sys.argv[1:] or ["lock", "relayed", "background", "outside"]:
        cwd = fresh(folder, how)
        for name, text in {"table": "1", "lock": "0", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        (cwd / "table").chmod(0o444 if how == "read-only" else 0o644)
        os.utime(cwd / "table", (0, 0))
        job = Job(cwd, "-n", 3, "--machines", 4, "--checkpoint-every", "600s", PYTHON, "model.py", how)
        if how == "outside":
            job.until("it has mapped", (cwd / "mapped").exists)
            subprocess.run("printf 2 1<> table; touch written", shell=True, cwd=cwd, check=True)
        job.until("its result", lambda: "result" in job.stdout or job.wait(0) is not None)
        if "result" not in job.stdout:
            return False, f"{how}: exit code {job.wait(0)} ({job.last_words()})"
        job.kill_rank(0)
        (cwd / "go").touch()
        if (job.wait(), job.stdout) != (0, "result 2\n"):
            wrong.append(f"{how}: exit code {job.wait(0)} and {job.stdout!r} ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "each write was seen"


main(test)
