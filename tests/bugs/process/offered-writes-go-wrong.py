#!/usr/bin/env python3
# Bug M53.
"""What a running child has written must reach the file once, and in its place, when another rank or its command looks.
While nobody has looked, a replay's child may write other bytes; afterwards that must stop the job."""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Job, fresh, main

PROGRAM = """import ctypes, os, subprocess, sys, time
mpi, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None)
mode, line, look = sys.argv[1:]
def until(condition):
    while not condition():
        time.sleep(0.02)
if os.environ["HOLDFAST_RANK"] == "0":
    log = open("log", mode, buffering=1)
    child = subprocess.Popen(f"while read n; do {line}; echo >&2; done", 0, shell=True, stdin=-1, stdout=log, stderr=-1)
    for step in range(3):
        child.stdin.write(b"%d\\n" % step), child.stderr.read(1)
        open("flag", "w").close() if step == 1 else mpi.MPI_Barrier(world)
        until(lambda: os.path.exists(f"done{step}"))
    open("holding", "w").close(), until(lambda: not os.path.exists("hold"))
    child.communicate(), log.write("end\\n")
else:
    for step in range(3):
        until(lambda: os.path.exists("flag")) if step == 1 else mpi.MPI_Barrier(world)
        if step < 2 and look != "no":
            os.system("cat log") if look == "command" else os.write(1, open("log", "rb").read())
        open(f"done{step}", "w").close()
mpi.MPI_Finalize()
"""
SEEN, RIGHT = "0\n0\n1\n", "0\n1\n2\nend\n"


def run(folder, name, mode, line, look):
    (hold := fresh(folder, name) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM, mode, line, look)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    return job.wait(), job.stdout, (job.cwd / "log").read_text()


def test(folder):
    cases = {"read": ("w", "echo $n", "read"), "command": ("a", "echo $n", "command"),
             "unseen": ("w", "echo $$", "no"), "seen": ("w", "echo $$", "read")}
    with ThreadPoolExecutor(2) as threads:
        found = dict(zip(cases, threads.map(lambda name: run(folder, name, *cases[name]), cases)))
    code, _, log = found["unseen"]
    is_of_one_run = code == 0 and log == log.splitlines(True)[0] * 3 + "end\n"
    first_line = found["seen"][1].partition("\n")[0] + "\n"
    is_stopped = found["seen"] == (1, first_line * 3, first_line * 3)
    return found["read"] == found["command"] == (0, SEEN, RIGHT) and is_of_one_run and is_stopped, f"it gave {found}"


main(test)
