#!/usr/bin/env python3
# Bug L40.
"""What a command from before the set has left in the background does not run again, so `restart` must keep what it writes later."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, waits = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && system("(while test -e stay; do sleep 0.05; done; printf 1 > late) &")) return 1;
    if (rank == 0) mkdir("returned", 0700);
    while (waits) usleep(20000), waits = access("wait", F_OK) == 0, MPI_Bcast(&waits, 1, MPI_INT, 0, MPI_COMM_WORLD);
    return MPI_Finalize();
}
"""


def test(folder):
    cwd, source = fresh(folder, "run"), folder / "background.c"
    (cwd / "stay").touch(), (cwd / "wait").touch(), source.write_text(SOURCE)
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "500ms"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, build(folder, source))
    job.until("the command has returned", (cwd / "returned").exists)
    wanted = len(job.events("archived")) + 2
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted)
    (cwd / "stay").unlink()
    job.until("it has written", lambda: (cwd / "late").exists() and (cwd / "late").read_text())
    stop(job.process)
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    is_kept = (cwd / "late").exists()
    return again.returncode == 0 and is_kept, f"`restart` exited with {again.returncode}, and the file is {'kept' if is_kept else 'gone'}"


main(test)
