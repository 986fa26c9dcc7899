#!/usr/bin/env -S python3 -B
# Bug V144.
"""`restart` must undo what a child has stored in a mapping of its rank's open file."""
import os
import signal
import subprocess

from harness import HOLDFAST, CannotRun, Job, build, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static void await(char *name) { while (access(name, F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD); }
int main(int c, char **v) {
    MPI_Init(&c, &v);
    int file = open("count", O_RDWR | O_CREAT, 0644);
    write(file, "0000", 4), await("go");
    if (!fork()) {
        char *count = mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), next = count[3] + 1;
        count[3] = next, _exit(0);
    }
    wait(0), puts("added"), fflush(stdout), await("end");
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    cwd, archive = fresh(folder, "job"), folder / "archive"
    job = Job(cwd, "-n", 1, "--checkpoint-every", "4s", "--archive", archive, build(folder, folder / "model.c"))
    job.until_event("archived"), (cwd / "go").touch()
    job.until("the child's write", lambda: "added" in job.stdout)
    os.killpg(job.process.pid, signal.SIGINT), job.wait(), (cwd / "end").touch()
    if (cwd / "count").read_text() != "0001":
        raise CannotRun("the child could not write")
    code = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, capture_output=True, timeout=90, check=False).returncode
    count = (cwd / "count").read_text()
    return (code, count) == (0, "0001"), f"code {code}, and the count is {count}"


main(test)
