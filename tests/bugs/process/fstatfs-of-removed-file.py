#!/usr/bin/env -S python3 -B
# Bug I201.
"""A library's constructor calls `fstatfs` on a removed file, as tcmalloc's does. No fault is injected."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <stdlib.h>
#include <sys/vfs.h>
#include <unistd.h>
int result;
__attribute__((constructor)) static void begin(void) {
    char name[] = "heap.XXXXXX";
    int file = mkstemp(name);
    if (!CONTROL) unlink(name);
    result = fstatfs(file, &(struct statfs){0});
}
"""
PROGRAM = r"""#include "steps.h"
extern int result;
int main(void) { return MPI_Init(0, 0), printf("fstatfs gave %d\n", result), MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", library), fresh(folder, "run")
    job = Job(cwd, "-n", 1, program, stock="--stock" in sys.argv)
    found = job.wait(20), job.stdout.splitlines()[-1:]
    return found == (0, ["fstatfs gave 0"]), f"the code and the last line: {found}"


main(test)
