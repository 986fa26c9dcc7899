#!/usr/bin/env -S python3 -B
# Bug I202.
"""A library's constructor keeps `getpid()`, to know a child of `fork` by, and looks for its settings. The rank is killed."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <unistd.h>
int owner, has_settings;
__attribute__((constructor)) static void begin(void) { owner = getpid(), has_settings = !access("settings", F_OK); }
"""
PROGRAM = r"""#include "steps.h"
extern int owner;
int main(void) { return MPI_Init(0, 0), hold(), puts(owner == getpid() ? "the owner" : "a child"), MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", library), fresh(folder, "run")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1h", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not CONTROL:
        job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(20), job.stdout.splitlines()[-1:]
    return found == (0, ["the owner"]), f"the code and the last line: {found}"


main(test)
