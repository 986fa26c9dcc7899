#!/usr/bin/env -S python3 -B
# Bug M53.
"""A rank must find what another's running child has written, whichever threads start that and tell of it, and so must a replay."""
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import Job, fresh, main

PROGRAM = """import concurrent.futures, ctypes, fcntl, os, subprocess, sys, time
mpi, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None)
way = sys.argv[1]
def start():
    return subprocess.Popen("while read n; do echo $n; echo >&2; done", 0, shell=True, stdin=-1, stdout=log, stderr=-1)
def aside(act):
    with concurrent.futures.ThreadPoolExecutor() as threads:
        return threads.submit(act).result()
def say(child, line):
    child.stdin.write(line), child.stderr.read(1)
def until(name):
    while not os.path.exists(name):
        time.sleep(0.02)
if os.environ["PMI_RANK"] == "0":
    log = open("log", "a" if way == "closed" else "w")
    if way == "unlocks":
        fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX), mpi.MPI_Barrier(world)
    child = start() if way in ("thread-tells", "displaced") else aside(start)
    other = way == "displaced" and start()
    say(child, b"a\\n")
    if other:
        say(other, b"a\\n")
    if way == "thread-tells":
        aside(lambda: open("told", "w").close())
    elif way == "unlocks":
        lock.close()
    elif way == "command":
        os.system("touch told")
    else:
        mpi.MPI_Barrier(world)
    other and other.communicate()
    way == "closed" and log.close()
    os.write(2, b"ready\\n"), until("go"), say(child, b"b\\n"), child.communicate()
else:
    until("told") if way in ("thread-tells", "command") else mpi.MPI_Barrier(world)
    until("look"), os.write(1, open("log", "rb").read()), open("read", "w").close()
mpi.MPI_Finalize()
"""


def run(folder, way):
    job = Job(fresh(folder, way), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM, way)
    job.until("the child has written", lambda: "ready\n" in job.stderr)
    (job.cwd / "look").touch()
    job.until("the log is read", (job.cwd / "read").exists)
    job.kill_rank(0)
    (job.cwd / "go").touch()
    found, seen = (job.wait(), job.stdout, (job.cwd / "log").read_text()), "a\n" * (1 + (way == "displaced"))
    return None if found == (0, seen, seen + "b\n") else f"{way} gave {found}: {job.last_words()}"


def test(folder):
    with ThreadPoolExecutor(3) as threads:
        found = threads.map(lambda way: run(folder, way), ("message", "thread-tells", "command", "closed", "displaced", "unlocks"))
    problems = [it for it in found if it]
    return not problems, "; ".join(problems)


main(test)
