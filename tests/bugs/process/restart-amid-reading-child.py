#!/usr/bin/env python3
# Bug L400.
"""A set that was taken while a child ran must restart, though the child reads a file that the restart has put back.

The rank spends nearly all its time in such children. With the argument `control` they read a file that never changes."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, lines;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1, goes_on = 1; goes_on; step++) {
        if (rank == 0) {
            FILE *file = fopen("data", "a");
            fputs("line\n", file), fclose(file);
            file = popen(argv[1], "r");
            if (fscanf(file, "%d", &lines) != 1 || pclose(file) || (lines && lines != step)) MPI_Abort(MPI_COMM_WORLD, 9);
            goes_on = access("go-on", F_OK) == 0;
        }
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def restarted(folder, program, number):
    cwd, archive = fresh(folder, f"job{number}"), folder / f"archive{number}"
    (cwd / "go-on").touch(), (cwd / "data").touch(), (cwd / "empty").touch()
    name = "empty" if sys.argv[1:] == ["control"] else "data"
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, program, f"wc -l {name}; sleep 0.3")
    job.until_event("archived")
    size = (cwd / "data").stat().st_size
    job.until("the file has grown", lambda: (cwd / "data").stat().st_size > size)
    stop(job.process)
    (cwd / "go-on").unlink()
    return subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)


def test(folder):
    (source := folder / "child.c").write_text(SOURCE)
    program = build(folder, source)
    # A set may fall between two children.
    for number in range(3):
        if (again := restarted(folder, program, number)).returncode:
            return False, f"`restart` exited with {again.returncode}: {again.stderr.strip().splitlines()[-1]}"
    return True, "three such jobs were restarted"


main(test)
