#!/usr/bin/env -S python3 -B
# Bug L40.
"""`restart` must refuse, and change nothing, if another program has appended to a file after a rank has: before the rank's next append,
before or amid a command's, or last of all. `--force` keeps a copy. A rank's own appends are no reason to refuse."""
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, stop

PROGRAM = """import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def until(name):
    while not os.path.exists(name): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
def append(names):
    for name in names.split():
        with open(name, "a") as file: file.write("r")
until("../go")
append("amid before between last new own")
os.system("printf c >> amid; touch ../begun; until [ -e ../on ]; do sleep 0.05; done; printf c >> before")
append("between new own")
print("done", flush=True)
until("../end")
mpi.MPI_Finalize()
"""
SHARED = {"amid": "rcx", "before": "rxc", "between": "rxr", "last": "rx", "new": "rxr"}


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    for name in SHARED.keys() - {"new"}:
        (cwd / name).touch()
    options = "--machines", 3, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, *options, sys.executable, "-c", PROGRAM)
    job.until_event("archived")
    (folder / "go").touch()
    job.until("the command has begun", (folder / "begun").exists)
    for name in SHARED:
        with open(cwd / name, "a") as file:
            file.write("x")
    (folder / "on").touch()
    job.until("all is appended", lambda: job.stdout and (cwd / "own").stat().st_size == 2)
    stop(job.process)
    (folder / "end").touch()

    def restart(*options):
        return subprocess.run([HOLDFAST, "restart", *options, archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=60, check=False)

    refused = restart()
    named = {name: (cwd / name).read_text() for name in [*SHARED, "own"] if str(cwd / name) in refused.stderr}
    if (refused.returncode, named) != (1, SHARED):
        return False, f"code {refused.returncode}, {named}: {refused.stderr}"
    done = restart("--force")
    kept = {name: path.read_text() for name in SHARED for path in cwd.glob(f".*removed*/**/run/{name}")}
    return (done.returncode, kept, (cwd / "own").read_text()) == (0, SHARED, "rr"), f"code {done.returncode}, {kept}: {done.stderr[-200:]}"


main(test)
