"""Has a child and two threads each make one large write, which nobody reads while a file "hold" exists."""
import ctypes
import os
import socket
import subprocess
import sys
import threading
import time

SIZE = 8 << 20
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
child = subprocess.Popen([sys.executable, "-u", "-c", f"print('x' * {SIZE}, end='')"], stdout=subprocess.PIPE)
ends = {"child": child.stdout.fileno()}
for name, (ends[name], end), write in [
        ("pwritev2", os.pipe(), lambda end: os.pwritev(end, [bytes(SIZE)], -1)),
        ("socket", [it.detach() for it in socket.socketpair()], lambda end: os.write(end, bytes(SIZE)))]:
    threading.Thread(target=lambda write, end: (write(end), os.close(end)), args=(write, end)).start()
firsts = {name: os.read(end, 1) for name, end in ends.items()}
print("holding", flush=True)
while os.path.exists("hold"):
    time.sleep(0.02)
print("cut short:", [name for name, end in ends.items() if len(firsts[name] + open(end, "rb", closefd=False).read()) != SIZE])
child.wait()
mpi.MPI_Finalize()
