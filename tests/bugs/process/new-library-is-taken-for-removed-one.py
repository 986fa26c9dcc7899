#!/usr/bin/env -S python3 -B
# Bug I100.
"""A library must be loaded although its file has the inode number of one that the rank has loaded before."""
from subprocess import run

from harness import Job, build, fresh, main

# Renaming and rewriting gives the next kernel that number on any file system. A rank lets go of the file once it has been saved.
SOURCE = r"""#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    char command[99], name[99];
    MPI_Init(0, 0);
    while (access("go", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    for (int number = 1; number <= 4; number++) {
        sprintf(command, "mv k%d k%d && cat built%d >k%d", number - 1, number, number, number), system(command);
        sprintf(name, "././k%d", number);
        void *kernel = dlopen(name, RTLD_NOW);
        for (int poll = 0; poll < 2; poll++) MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &(int){0}, MPI_STATUS_IGNORE);
        printf("%d%s ", ((int (*)(void))dlsym(kernel, "value"))(), dlopen(name + 2, RTLD_NOW) == kernel ? "" : " twice");
    }
    return MPI_Finalize();
}
"""


def test(folder):
    cwd = fresh(folder, "job")
    (folder / "model.c").write_text(SOURCE)
    for number, build_id in enumerate(["sha1", "sha1", "none", "none"], 1):
        run(["cc", "-shared", "-fPIC", f"-Wl,--build-id={build_id}", "-xc", "-", "-o", cwd / f"built{number}"], check=True, text=True,
            input=f"static int number = {number}; int value(void) {{ return number; }}")
    (cwd / "k0").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1s", build(folder, folder / "model.c", "-ldl"))
    job.until_event("saved")
    (cwd / "go").touch()
    found = job.wait(), job.stdout
    return found == (0, "1 2 3 4 "), f"the code, and the kernels' values: {found}"


main(test)
