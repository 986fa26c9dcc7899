#!/usr/bin/env -S python3 -B
# Bug I203.
"""A library's constructor sets `umask(077)` and makes a file. No fault is injected."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
__attribute__((constructor)) static void begin(void) {
    if (CONTROL) access("settings", F_OK);
    mode_t old = umask(077);
    close(creat("private", 0666)), umask(old);
}
"""
PROGRAM = r"""#include "steps.h"
int main(void) { return MPI_Init(0, 0), MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", "-Wl,--no-as-needed", library), fresh(folder, "run")
    job = Job(cwd, "-n", 1, program, stock="--stock" in sys.argv)
    code, mode = job.wait(20), (cwd / "private").stat().st_mode & 0o777
    return (code, mode) == (0, 0o600), f"code {code}, mode {mode:o}"


main(test)
