#!/usr/bin/env -S python3 -B
# Bug V65.
"""A child that runs again must not take back a later change of a folder's mode, although that has gained a name since."""
import sys

from harness import Job, build, fresh, main

TEXT = r"""#include <mpi.h>
#include <stdio.h>
int main(int c, char **v) { MPI_Init(&c, &v), pclose(popen(v[1], "r")); return MPI_Finalize(); }
"""
# The command `chmod` would first look at the mode, which is compared.
CHILD = f"""{sys.executable} -I -c 'import os; os.chmod("out", 0o711)'; until test -e __pycache__/replay; do sleep 0.05; done"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    out = fresh(fresh(folder, "job"), "out")
    job = Job(out.parent, "-n", 1, build(folder, folder / "model.c"), CHILD)
    job.until("the child's mode", lambda: out.stat().st_mode & 0o777 == 0o711)
    first = out.stat().st_ctime
    out.chmod(0o750)
    job.until("a later time", lambda: fresh(out, "name").rmdir() or out.stat().st_ctime > first + 0.05)
    job.kill_rank(0), job.mark_replay()
    code, mode = job.wait(), out.stat().st_mode & 0o777
    return mode == 0o750 and (code == 0 or "a second time" in job.stderr), f"code {code}, and the mode is {mode:o}"


main(test)
