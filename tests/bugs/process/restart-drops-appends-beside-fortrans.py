#!/usr/bin/env -S python3 -B
# Bug L40.
"""Fortran appends by seeking to the end. If a command has done so, `restart` must refuse if another program has appended since."""
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, stop

TOOL = "open(1, file='log', position='append'); write(1, '(a)') 'ours'; end\n"
PROGRAM = """import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def until(name):
    while not os.path.exists(name): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
until("../go"), os.system("../tool"), print("appended", flush=True)
until("../on"), time.sleep(0.1), open("result", "w").close(), print("done", flush=True)
until("../end"), mpi.MPI_Finalize()
"""


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    (folder / "tool.f90").write_text(TOOL), (cwd / "log").write_text("old\n")
    subprocess.run(["gfortran", "-o", "tool", "tool.f90"], cwd=folder, check=True)
    options = "--machines", 3, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, *options, sys.executable, "-c", PROGRAM)
    job.until_event("archived")
    (folder / "go").touch()
    job.until("the command has ended", lambda: "appended" in job.stdout)
    with open(cwd / "log", "a") as log:
        log.write("theirs\n")
    (folder / "on").touch()
    job.until("the job has changed another file", lambda: "done" in job.stdout)
    stop(job.process)
    (folder / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    copies = [it for kept in cwd.glob("*.removed-*") if str(kept) in again.stderr for it in kept.rglob("log")]
    found = [it.read_text() for it in [cwd / "log", *copies]]
    return again.returncode == 1 and "theirs" in found[0], f"code {again.returncode}; the file and its named copies have {found}"


main(test)
