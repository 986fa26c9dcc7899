#!/usr/bin/env -S python3 -B
# Bug V20.
"""A mapped input that the rank has removed must not keep a child from running again. With an argument, it has another child by then."""
import sys

from harness import Job, build, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int c, char **v) {
    MPI_Init(&c, &v);
    pclose(popen("true", "r"));
    mmap(0, 1, PROT_READ, MAP_SHARED, open("mesh", O_RDONLY), 0);
    if (c > 1) popen("true", "r");
    unlink("mesh");
    FILE *child = popen("echo 42 > out; echo; until test -e __pycache__/replay; do sleep 0.02; done", "r");
    fgetc(child), puts("heard"), fflush(stdout), pclose(child);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT), ((cwd := fresh(folder, "job")) / "mesh").write_text("x")
    job = Job(cwd, "-n", 1, build(folder, folder / "model.c"), *sys.argv[1:])
    job.until("the child's line", lambda: "heard" in job.stdout)
    job.kill_rank(0), job.mark_replay()
    return job.wait() == 0 and (cwd / "out").read_text() == "42\n", f"code {job.wait(0)}: {job.last_words()}"


main(test)
