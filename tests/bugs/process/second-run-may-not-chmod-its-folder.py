#!/usr/bin/env -S python3 -B
# Bug V142.
"""A child's second run must get to set a folder's mode, which its first had not got to."""
from harness import Job, build, fresh, main

TEXT = r"""#include <mpi.h>
#include <stdio.h>
int main(int c, char **v) { MPI_Init(&c, &v), printf("%d\n", pclose(popen(v[1], "r"))); return MPI_Finalize(); }
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, folder / "model.c"), "mkdir -p out; until test -e __pycache__/replay; do sleep 0.05; done; chmod 700 out")
    job.until("the folder", (job.cwd / "out").exists)
    job.kill_rank(0), job.mark_replay()
    return (job.wait(), job.stdout) == (0, "0\n"), f"code {job.wait(0)}: {job.last_words()}"


main(test)
