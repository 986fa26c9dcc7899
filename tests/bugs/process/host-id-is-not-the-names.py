#!/usr/bin/env -S python3 -B
# Bug I221.
"""A host id belongs to the rank's host name, also if the rank asks for one of them only after it has been restored elsewhere."""
import sys

from harness import Job, fresh, main
from name_services import lose_machine, pool_with_own_names

MODEL = """import ctypes, os, socket, sys
mpi, libc = ctypes.CDLL("libmpich.so.12"), ctypes.CDLL(None)
mpi.MPI_Init(None, None)
libc.gethostid() if sys.argv[1] == "id" else socket.gethostbyname(socket.gethostname())
print("holding", flush=True)
while os.path.exists("hold"):
    libc.usleep(20000)
print(socket.gethostname(), libc.gethostid() >> 8 & 255)
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for asked in "id", "address":
        pool, cwd = pool_with_own_names(place := fresh(folder, asked)), fresh(place, "run")
        (cwd / "hold").touch()
        job = Job(cwd, "-n", 1, "--checkpoint-every", "300ms", sys.executable, "-c", MODEL, asked, pool=pool, env={"HOLDFAST_ATTACH": "load"})
        first = lose_machine(pool, job, is_saved=True)
        if (job.wait(), job.stdout) != (0, f"holding\nnode{first} {first + 1}\n"):
            wrong.append(f"after the {asked}: code {job.process.poll()}, {job.stdout!r}")
        pool.close()
    return not wrong, "; ".join(wrong) or "the name and the id are the first machine's"


main(test)
