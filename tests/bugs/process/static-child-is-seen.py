#!/usr/bin/env -S python3 -B
# Bug M340.
"""A static child's seek or pwrite must work on its rank's file, whether that is open for writing or for update."""
import subprocess

from harness import Job, build, fresh, main

CHILD = r"""#include <unistd.h>
int main(int argc, char **argv) {
    if (*argv[1] == 'p') return pwrite(9, "1", 1, 0) != 1;
    if (*argv[1] == 't') return ftruncate(9, 1);
    lseek(9, *argv[1] == 'b' ? -1 : 0, *argv[1] == 's' ? SEEK_SET : SEEK_CUR);
    return write(9, "1", 1) != 1;
}
"""
RANK = r"""#include <fcntl.h>
#include <mpi.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (write(dup2(open("data", (argv[3] ? O_RDWR : O_WRONLY) | O_CREAT, 0644), 9), "----", 4) != 4) return 2;
    if (fork() == 0) _exit(execv(argv[1], argv + 1));
    wait(NULL);
    return MPI_Finalize();
}
"""


def test(folder):
    subprocess.run(["cc", "-static", "-xc", "-o", folder / "child", "-"], input=CHILD, text=True, check=True)
    (folder / "rank.c").write_text(RANK)
    program = build(folder, folder / "rank.c")
    ways = {"ask": "----1", "pwrite": "1---", "seek": "1---", "back": "---1", "truncate": "-"}
    for way, right in ways.items():
        for access in [], ["update"]:
            job = Job(fresh(folder, "-".join([way, *access])), "-n", 1, program, folder / "child", way, *access)
            if (found := (job.wait(), (job.cwd / "data").read_text())) != (0, right):
                return False, f"{job.cwd.name} gave {found}"
    return True, "each call had its effect"


main(test)
