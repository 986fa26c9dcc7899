#!/usr/bin/env -S python3 -B
# Bug V186.
"""A rank must find what another has truncated and written before its message. No fault is injected.

Each rank in turn rewrites a file, which the others read. At last two keep rewriting until the third has made a folder."""
from harness import Job, Pool, build, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static void rewrite(int file, int value) { ftruncate(file, 0), pwrite(file, &value, sizeof value, 0); }
int main(int c, char **v) {
    int rank, stale = 0, found, is_done = 0;
    char *names[] = {"a", "b", "c"};
    MPI_Request barrier;
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 24; step++) {
        char name[] = {'A' + step, 0};
        int is_writer = rank == step % 3, file = is_writer ? creat(name, 0644) : -1;
        if (is_writer) rewrite(file, -1), rewrite(file, step);
        MPI_Barrier(MPI_COMM_WORLD);
        if (!is_writer) stale += read(file = open(name, O_RDONLY), &found, sizeof found) <= 0 || found != step;
        MPI_Barrier(MPI_COMM_WORLD), close(file);
    }
    int status = creat(names[rank], 0644);
    rewrite(status, 0), MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) mkdir("done", 0755);
    MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
    while (!is_done) rewrite(status, 0), usleep(5000), MPI_Test(&barrier, &is_done, MPI_STATUS_IGNORE);
    printf("%d\n", stale);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    job = Job(fresh(folder, "job"), "-n", 3, build(folder, folder / "model.c"), pool=Pool(folder, 3, 1))
    found = job.wait(), job.stdout.split()
    return found == (0, ["0"] * 3), f"the code, and each rank's stale reads of 16: {found}"


main(test)
