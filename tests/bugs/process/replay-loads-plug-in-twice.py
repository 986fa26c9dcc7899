#!/usr/bin/env -S python3 -B
# Bug I101.
"""A replay that asks again for a plug-in which it has must get that one, although the file has been rebuilt."""
from subprocess import run

from harness import Job, build, fresh, main

# The timer bars any later checkpoint.
SOURCE = r"""#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/timerfd.h>
#include <unistd.h>
static void count(const char *name) { printf("%d\n", ((int (*)(void))dlsym(dlopen(name, RTLD_NOW), "count"))()), fflush(stdout); }
static void await(const char *name) { while (access(name, F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD); }
int main(void) {
    MPI_Init(0, 0);
    count("./plug.so"), await("saved"), timerfd_create(CLOCK_MONOTONIC, 0);
    count("./plug.so"), count("././plug.so"), await("end"), count("./plug.so");
    return MPI_Finalize();
}
"""


def test(folder):
    def compile_plug_in(level):
        run(["cc", "-shared", "-fPIC", level, "-xc", "-", "-o", cwd / "plug.so"], input=b"int n; int count(void) { return ++n; }", check=True)

    cwd = fresh(folder, "job")
    (folder / "model.c").write_text(SOURCE), compile_plug_in("-O0")
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", build(folder, folder / "model.c", "-ldl"))
    job.until("the first count", lambda: job.stdout)
    most = len(job.events("saved")) + 1
    job.until("a checkpoint", lambda: len(job.events("saved")) > most)
    (cwd / "saved").touch()
    job.until("the third count", lambda: job.stdout.count("\n") == 3)
    compile_plug_in("-O2"), job.kill_rank(0)
    (cwd / "end").touch()
    found = job.wait(), job.stdout.split()
    return found == (0, ["1", "2", "3", "4"]), f"the code and the counts: {found}"


main(test)
