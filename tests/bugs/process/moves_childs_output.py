"""Starts a child, and then changes the descriptor or the name of what that writes to. Holds before it ends."""
import os
import sys
import threading
from subprocess import PIPE, Popen

from starts_children import hold, mpi  # import mpi4py


def start(name="log"):
    with open(name, "w") as log:
        return Popen("cat", stdin=PIPE, stdout=log)


def collected_tee():
    tee = Popen(["tee", "log"], stdin=PIPE)
    os.dup2(tee.stdin.fileno(), 1)
    os.write(1, b"line")
    tee.stdin.close(), os.close(1), tee.wait()


def redirected():
    child = Popen("cat", stdin=PIPE)
    os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 1)
    os.write(1, b"own")
    child.communicate(b"child")


def replaced():
    child = start()
    os.system("mv log ran; touch log")
    child.communicate(b"late")


def on_thread():
    (thread := threading.Thread(target=replaced)).start(), thread.join()


def many_left():
    files = [os.open(f"log{number}", os.O_WRONLY | os.O_CREAT) for number in range(17)]
    lives = f"grep -q '^State:.[^Z]' /proc/{os.readlink('/proc/self')}/status"
    late = f"while {lives}; do sleep 0.05; done; echo -n late >&{files[-1]}; until test -s ran; do sleep 0.05; done"
    Popen(["timeout", "30", "bash", "-c", late], pass_fds=files)
    os.close(files[-1])
    os.system("mv log16 ran")


def other_closer():
    log = open("log", "w")
    child = Popen("cat", stdin=PIPE, stdout=log)
    (thread := threading.Thread(target=log.close)).start(), thread.join()
    os.system("mv log ran; touch log")
    child.communicate(b"late")


mpi.MPI_Init(None, None)
globals()[sys.argv[1]]()
hold()
mpi.MPI_Finalize()
