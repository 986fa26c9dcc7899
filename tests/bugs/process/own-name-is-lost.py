#!/usr/bin/env -S python3 -B
# Bug I221.
"""A restored rank keeps its host name, which its new machine does not know. All that it finds for that name must stay.

The rank asks in some ways before the loss, and in all afterwards. A name that it has never looked up must resolve too.
"""
import sys

from harness import Job, fresh, main
from name_services import lose_machine, pool_with_own_names

MODEL = """import ctypes, os, socket, sys
mpi, libc, name = ctypes.CDLL("libmpich.so.12"), ctypes.CDLL(None), socket.gethostname()
mpi.MPI_Init(None, None)
first = (libc.gethostid(), socket.gethostbyname_ex(name)) if sys.argv[1:] else None
print("holding", flush=True)
while os.path.exists("hold"):
    libc.usleep(20000)
address = socket.gethostbyname(name)
same = first is None or first == (libc.gethostid(), socket.gethostbyname_ex(name))
print(same, address, socket.getfqdn().split(".")[0], socket.getnameinfo((address, 0), socket.NI_NAMEREQD)[0].split(".")[0])
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for name, every, words in ("restored", "300ms", ["ask"]), ("replayed", "1h", ["ask"]), ("unasked", "300ms", []):
        pool, cwd = pool_with_own_names(place := fresh(folder, name)), fresh(place, "run")
        (cwd / "hold").touch()
        job = Job(cwd, "-n", 1, "--checkpoint-every", every, sys.executable, "-c", MODEL, *words, pool=pool,
                  env={"HOLDFAST_ATTACH": "load"})
        first = lose_machine(pool, job, is_saved=every != "1h")
        code, home = job.wait(), first if words else int(job.where(0)["machine"][1:])
        if (code, job.stdout) != (0, f"holding\nTrue 127.0.9.{home + 1} node{first} node{first}\n"):
            wrong.append(f"{name}: code {code}, {job.stdout!r}, {job.last_words()}")
        pool.close()
    return not wrong, "; ".join(wrong) or "each rank's name resolves as it first did"


main(test)
