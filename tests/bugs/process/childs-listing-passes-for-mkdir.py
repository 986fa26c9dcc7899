#!/usr/bin/env -S python3 -B
# Bug V6.
"""A child that runs again must not count the name that it has added, although it opens the folder as `mkdir -p` does."""
import subprocess

from harness import Job, build, fresh, main

CHILD = r"""#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    int count = -2;
    for (DIR *out = fdopendir(open("out", O_DIRECTORY | O_NOFOLLOW)); readdir(out);) count++;
    mkdir("out/new", 0755);
    while (access("__pycache__/replay", F_OK)) usleep(20000);
    return count;
}
"""
RANK = r"""#include <mpi.h>
#include <stdio.h>
int main(int c, char **v) { MPI_Init(&c, &v), printf("%d\n", pclose(popen(v[1], "r")) >> 8); return MPI_Finalize(); }
"""


def test(folder):
    subprocess.run(["cc", "-xc", "-o", folder / "child", "-"], input=CHILD, text=True, check=True)
    (folder / "rank.c").write_text(RANK)
    out = fresh(fresh(folder, "job"), "out")
    job = Job(out.parent, "-n", 1, build(folder, folder / "rank.c"), folder / "child")
    job.until("the new name", (out / "new").exists)
    job.kill_rank(0), job.mark_replay()
    code = job.wait()
    return job.stdout == "0\n" if code == 0 else "changed since" in job.stderr, f"code {code}, and it printed {job.stdout!r}"


main(test)
