#!/usr/bin/env -S python3 -B
# Bug V147.
"""A script must find its program's write in a file that it has locked, and a command has removed."""
from harness import Job, Pool, build, fresh, main

TEXT = r"""#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char **v) { MPI_Init(&c, &v), system("rm scratch"), write(9, "hi\n", 3); return MPI_Finalize(); }
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    model, results = build(folder, folder / "model.c"), []
    for pool in (None, Pool(folder, 3, 1)):
        cwd = fresh(folder, f"job{len(results)}")
        (cwd / "run.sh").write_text(f"exec 9<> scratch; flock 9; {model}; cat /dev/fd/9\n")
        job = Job(cwd, "-n", 1, "sh", "run.sh", pool=pool, stock=not pool)
        results.append((job.wait(), job.stdout))
    return results[0] == results[1], f"MPICH {results[0]}, Holdfast {results[1]}"


main(test)
