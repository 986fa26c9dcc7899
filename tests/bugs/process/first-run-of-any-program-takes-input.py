#!/usr/bin/env python3
# Bug E102.
"""A script's program that is no Python reads a pipe, and then loads MPI. Its second run must get the same.

With `child`, a child of the program reads that pipe. The job may then stop, but not for a child that reads none.
"""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import script

PROGRAM = r"""#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    long value, all = 0;
    if (system("true")) return 2;
    FILE *input = argc > 1 ? popen("cat", "r") : stdin;
    while (fscanf(input, "%ld", &value) == 1) all += value;
    if (argc > 1) pclose(input);
    void *mpi = dlopen("libmpich.so.12", RTLD_NOW);
    ((int (*)(void *, void *))dlsym(mpi, "MPI_Init"))(NULL, NULL);
    printf("%ld", all);
    return ((int (*)(void))dlsym(mpi, "MPI_Finalize"))();
}
"""


def test(folder):
    (folder / "late.c").write_text(PROGRAM)
    subprocess.run(["gcc", "-o", "late", "late.c", "-ldl"], cwd=folder, check=True)
    job = Job(cwd := fresh(folder, "run"), "-n", 1, script(cwd, " ".join(["seq 100 | ../late", *sys.argv[1:]])))
    is_stopped = sys.argv[1:] and (job.wait(), job.stdout) == (1, "") and "has taken from a pipe" in job.stderr
    return is_stopped or (job.wait(), job.stdout) == (0, "5050"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
