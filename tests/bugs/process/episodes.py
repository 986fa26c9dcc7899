"""Run by the scripts on episodes: a rank has children of one kind, publishes, and waits while the file `hold` exists."""
import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

# A guard could discard the append, but must refuse the renaming.
COMMAND = "echo x >> log; date +%N > t$$; mv t$$ stamp"
WORK = "echo $$ > pid; echo begun >> ran; while test -e work; do sleep 0.02; done; echo ended >> ran"


def task(number):
    with open("log", "a") as log:
        log.write("x\n")
    Path(f"t{number}").touch()
    os.rename(f"t{number}", "stamp")


def pool(**options):
    with multiprocessing.Pool(2, **options) as workers:
        workers.map(task, range(2), 1)


def renewed():
    pool(maxtasksperchild=1)


def handler():
    signal.signal(signal.SIGCHLD, lambda *_: None)
    for _ in range(2):
        subprocess.check_call(COMMAND, shell=True)


def verbose():
    subprocess.check_output(f"{COMMAND}; {COMMAND}; head -c 5000000 /dev/urandom", shell=True)


def threads():
    both = [threading.Thread(target=lambda: subprocess.check_call(COMMAND, shell=True)) for _ in range(2)]
    for thread in both:
        thread.start()
    for thread in both:
        thread.join()


def background(prefix=""):
    subprocess.check_call(f"{prefix} sh -c '{WORK}' < /dev/null > /dev/null 2>&1 &", shell=True)


def daemon():
    background("setsid")


def left():
    """Rank 0 ends, while the other keeps the job going."""
    if os.environ["HOLDFAST_RANK"] == "0":
        daemon()
    mpi.MPI_Finalize()
    if os.environ["HOLDFAST_RANK"] != "0":
        hold()
    sys.exit()


def hold():
    Path("holding").touch()
    while os.path.exists("hold"):
        time.sleep(0.02)


mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
globals()[sys.argv[1]]()
hold()
mpi.MPI_Finalize()
