#!/usr/bin/env -S python3 -B
# Bug V64.
"""A file that a rank removes must stay one for a program that has it open, also where no lease tells of that.

A `ramfs` stands in for a network file system. With an argument, the program has only a mapping."""
import ctypes
import mmap
import os
import subprocess
import sys

from harness import Job, Pool, build, cleanups, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    char text[4] = "";
    MPI_Init(&c, &v);
    int file = open(v[1], O_RDWR);
    unlink(v[1]), puts("removed"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    read(file, text, 3), puts(text);
    return MPI_Finalize();
}
"""


def test(folder):
    subprocess.run(["mount", "-t", "ramfs", "none", disk := fresh(folder, "disk")], check=True)
    cleanups.append(lambda: subprocess.run(["umount", "--lazy", disk], check=True))
    (folder / "model.c").write_text(TEXT), (data := disk / "data").write_text("old")
    file, map_file = os.open(data, os.O_RDWR), ctypes.CDLL(None).mmap
    map_file.restype = ctypes.c_void_p
    address = map_file(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, file, None)
    if sys.argv[1:]:
        os.close(file)
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, folder / "model.c"), data, pool=Pool(folder, 3, 1))
    job.until("the removal", lambda: "removed" in job.stdout)
    ctypes.memmove(address, b"new", 3), (job.cwd / "go").touch()
    found = job.wait(), job.stdout.split()[-1]
    return found == (0, "new"), f"it gave {found}"


if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
main(test)
