#!/usr/bin/env -S python3 -B
# Bug V146.
"""A script's `flock` must outlast its program's `close`, also if that has a record lock on the file."""
import subprocess

from harness import Job, build, fresh, main

TEXT = r"""#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    MPI_Init(&c, &v);
    fcntl(open("lock", O_RDWR), F_OFD_SETLK, &(struct flock){F_WRLCK});
    close(9), puts("closed"), fflush(stdout);
    while (access("go", F_OK)) usleep(5000);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    model, free = build(folder, folder / "model.c"), []
    for stock in (True, False):
        cwd = fresh(folder, f"job{stock}")
        (cwd / "run.sh").write_text(f"exec 9<> lock; flock 9; {model}; true\n")
        job = Job(cwd, "-n", 1, "sh", "run.sh", stock=stock)
        job.until("the close", lambda job=job: "closed" in job.stdout)
        free.append(subprocess.run(["flock", "-n", cwd / "lock", "true"], check=False).returncode == 0)
        (cwd / "go").touch(), job.wait()
    return not any(free), f"another program got the lock: under MPICH {free[0]}, under Holdfast {free[1]}"


main(test)
