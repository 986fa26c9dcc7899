#!/usr/bin/env -S python3 -B
# Bug I205.
"""A library's constructor looks for its settings, and sets a variable for libgomp, whose constructor comes later. No fault."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <stdlib.h>
#include <unistd.h>
int is_loaded;
__attribute__((constructor)) static void begin(void) {
    if (CONTROL || access("settings", F_OK)) is_loaded = !setenv("OMP_NUM_THREADS", "7", 1);
}
"""
PROGRAM = r"""#include "steps.h"
#include <omp.h>
extern int is_loaded;
int main(void) { return MPI_Init(0, 0), printf("%d threads\n", is_loaded * omp_get_max_threads()), MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", "-fopenmp", "-lgomp", library), fresh(folder, "run")
    job = Job(cwd, "-n", 1, program, stock="--stock" in sys.argv)
    found = job.wait(20), job.stdout.splitlines()[-1:]
    return found == (0, ["7 threads"]), f"the code and the last line: {found}"


main(test)
