#!/usr/bin/env -S python3 -B
# Bug I207.
"""A library's constructor opens a scratch file named by `getpid()`, on machines with their own disks and process ids. No fault."""
import sys
from subprocess import run

from harness import HERE, CannotRun, Job, Pool, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <stdio.h>
#include <unistd.h>
FILE *scratch;
__attribute__((constructor)) static void begin(void) {
    char name[32];
    if (CONTROL) access("settings", F_OK);
    sprintf(name, "scratch.%d", getpid()), scratch = fopen(name, "w+");
}
"""
PROGRAM = r"""#include "steps.h"
#include <sys/syscall.h>
extern FILE *scratch;
int main(void) {
    int own, back = -1;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &own);
    if (pwrite(fileno(scratch), &own, sizeof own, 0) < 0) return 1;
    MPI_Barrier(MPI_COMM_WORLD);
    if (pread(fileno(scratch), &back, sizeof back, 0) < 0) return 1;
    long kernels;
    __asm__ volatile("syscall" : "=a"(kernels) : "a"(SYS_getpid) : "rcx", "r11");
    printf("%ld %s\n", kernels, back == own ? "own" : "another's");
    return MPI_Finalize();
}
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", library), fresh(folder, "run")
    for _ in range(3):
        pool = Pool(folder, 5, 4, setup=lambda _: f"mount -t tmpfs none {cwd}", own_pids=True)
        job = Job(cwd, "-n", 20, program, pool=pool)
        code, ids, wrong = job.wait(20), job.stdout.split()[::2], job.stdout.count("another's")
        if CONTROL or code != 0 or len(set(ids)) < 20:
            return (code, wrong) == (0, 0), f"code {code}, {len(set(ids))} of the kernels' ids, and {wrong} of 20 ranks read another's data"
        pool.close()
    raise CannotRun("no two ranks had the same id from their kernels")


main(test)
