"""As outcomes.cpp, with Python's own seeds, and a second thread that competes for the interpreter."""

import logging
import os
import random
import shutil
import socket
import tempfile
import threading
import time
import uuid
import zlib

import numpy as np

# As a module it joins late, and would be saved then, but it is meant to start again.
bar = __spec__ and socket.socket(socket.AF_UNIX)
from mpi4py import MPI

world = MPI.COMM_WORLD
logging.basicConfig(filename=f"outcomes.{world.rank}", format="%(message)s", level=logging.INFO)


def compete():
    while True:
        sum(range(20000))
        time.sleep(0.001)


def through_a_file(values):
    with tempfile.TemporaryDirectory(dir=".") as folder:
        np.save(f"{folder}/values.npy", values)
        shutil.copy2(f"{folder}/values.npy", f"{folder}/copy.npy")
        return np.load(f"{folder}/copy.npy", mmap_mode="r").tolist(), folder


threading.Thread(target=compete, daemon=True).start()
history = neighbours_history = rounds = 0
started = time.monotonic()
stop = False
while not stop:
    rounds += 1
    assert not threading.Event().wait(0.001)
    assert 0 < time.monotonic() - started < 3600
    fresh = repr([
        hash("text"), random.random(), np.random.rand(), np.random.default_rng().random(), uuid.uuid4(),
        time.time(), time.perf_counter(), time.process_time(), os.times(), os.getpid(), socket.gethostname(),
        through_a_file(np.random.rand(3)) if rounds % 10 == 0 else None,
    ]).encode()
    history = zlib.crc32(fresh, history)
    heard, claimed = world.sendrecv((fresh, history), (world.rank + 1) % world.size)
    neighbours_history = zlib.crc32(heard, neighbours_history)
    assert neighbours_history == claimed, "a neighbour's past has changed"
    logging.info("%d %d", history, neighbours_history)
    if rounds % 10 == 0:
        if world.rank == 0:
            print("round", rounds, flush=True)
        stop = world.bcast(world.rank == 0 and os.path.exists("stop"))
