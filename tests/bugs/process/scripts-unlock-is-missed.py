#!/usr/bin/env -S python3 -B
# Bug V140.
"""Scripts stagger their programs' starts by a lock, which each gives up while its program runs."""
from harness import Job, build, fresh, main

TEXT = r"""#include <mpi.h>
#include <stdio.h>
int main(int c, char **v) { MPI_Init(&c, &v), MPI_Barrier(MPI_COMM_WORLD), puts("done"); return MPI_Finalize(); }
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    model, results = build(folder, folder / "model.c"), []
    for stock in (True, False):
        cwd = fresh(folder, f"job{stock}")
        (cwd / "run.sh").write_text(f"exec 9> lock; flock 9\n{model} &\nsleep 1; flock -u 9; wait $!\n")
        job = Job(cwd, "-n", 2, "sh", "run.sh", stock=stock)
        results.append((job.wait(), job.stdout.count("done")))
    return results[0] == results[1], f"MPICH {results[0]}, Holdfast {results[1]}: {job.last_words()}"


main(test)
