#!/usr/bin/env -S python3 -B
# Bug M53.
# Needs idle cores, since it writes over a gigabyte.
"""A log that a rank and its child both write must have one run's bytes, once, after a lost rank, an `attach` or a `restart`."""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import HOLDFAST, Job, Pool, fresh, main, stop

PROGRAM = """import ctypes, os, subprocess, sys, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = open("log", sys.argv[1], 0)
log.write(b"<")
while not os.path.exists("go"):
    time.sleep(0.02), mpi.MPI_Barrier(0x44000000)
subprocess.run(sys.argv[2], shell=True, stdout=log)
log.write(b">")
mpi.MPI_Finalize()
"""
HOLD = "while test -e hold; do sleep 0.02; done"
STEADY = f"printf first; {HOLD}; printf second"
CASES = {
    "shorter": ("wb", f"test -e __pycache__/replay || printf first-and-long; {HOLD}; printf second", "<second>"),
    "appends": ("ab", STEADY, "<firstsecond>"),
    "attach": ("wb", STEADY, "<firstsecond>"),
    "restart": ("ab", STEADY, "<firstsecond>"),
}


def run(folder, pool, name):
    mode, line, right = CASES[name]
    (hold := (cwd := fresh(folder, name)) / "hold").touch()
    log, archive = cwd / "log", folder / "archive"
    options = {"restart": ["--machines", 3, "--archive", archive, "--archive-every", "600s"], "attach": []}.get(name, ["--machines", 3])
    words = "-n", 1, "--checkpoint-every", "300ms", *options, sys.executable, "-c", PROGRAM, mode, line
    job = Job(cwd, *words, pool=pool if name == "attach" else None)
    if name == "restart":
        job.until("the log is open", log.exists), job.until_event("archived")
    (cwd / "go").touch()
    job.until("the child has written", lambda: log.exists() and "first" in log.read_text())
    if name in ("restart", "attach"):
        stop(job.process) if name == "restart" else (job.process.kill(), job.process.wait())
        hold.unlink()
        again = [HOLDFAST, "restart", archive]
        ended = pool.ask("attach", "1") if name == "attach" else subprocess.run(again, cwd=cwd, capture_output=True, timeout=60, check=False)
        code, said = ended.returncode, ended.stderr
    else:
        job.mark_replay(), job.kill_rank(0), hold.unlink()
        code, said = job.wait(), job.last_words()
    return None if (code, log.read_text()) == (0, right) else f"{name} gave {code} and {log.read_text()!r}: {said[-400:]}"


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    with ThreadPoolExecutor(2) as threads:
        wrong = list(filter(None, threads.map(lambda name: run(folder, pool, name), CASES)))
    return not wrong, "\n".join(wrong)


main(test)
