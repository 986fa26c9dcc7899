#!/usr/bin/env python3
# Bug R12.
"""Each machine has another version of a package. A rank that has imported one module before its checkpoint must not get the next from another."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODULES = "/usr/local/lib"
PROGRAM = """import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
import physics
print("holding", flush=True)
while os.path.exists("hold"): mpi.MPI_Barrier(0x44000000), time.sleep(0.02)
import output
print(physics.version, output.version)
mpi.MPI_Finalize()
"""


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode or PYTHON.startswith("/usr/local"):
        print("skipped: this needs mount namespaces, and the system's Python")
        sys.exit(77)

    def install(machine, version):
        for name in ("physics.py", "output.py"):
            (folder / machine / name).write_text(f"version = {version!r}")

    def setup(index):
        install(fresh(folder, f"m{index}").name, f"m{index}")
        return f"mount --bind {folder}/m{index} {MODULES}"

    pool = Pool(folder, machines=4, slots=1, setup=setup)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "500ms", PYTHON, "-B", "-c", PROGRAM, pool=pool, env={"PYTHONPATH": MODULES})
    job.until("it holds", lambda: "holding" in job.stdout)
    saved = len(job.events("saved", rank=0))
    job.until("later checkpoints", lambda: len(job.events("saved", rank=0)) >= saved + 3)
    first = job.where(0)["machine"]
    pool.crash(first)
    job.until("no machine is left", lambda: job.events("restored") or job.stderr.count("is passed over") >= 3)
    if not job.events("restored"):
        install(next(name for name in pool.agents if name != first), first)
    hold.unlink()
    if job.wait(60) != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    return job.stdout.split()[-2:] == [first, first], f"exit code 0, with the modules of {job.stdout.split()[-2:]}"


main(test)
