#!/usr/bin/env -S python3 -B
# Bug I4.
"""A replayed rank must not go on with a segment of its own in place of the one that its neighbour has."""
import os
import signal
from pathlib import Path

from harness import Job, build, cleanups, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    int rank;
    long *sum = NULL;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 0; turn < 2; turn++) {
        int file = rank == turn ? shm_open(words[1], O_RDWR | O_CREAT, 0600) : -1;
        if (!ftruncate(file, 8)) sum = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) shm_unlink(words[1]), puts("shared"), fflush(stdout);
    while (access("end", F_OK)) usleep(10000);
    __sync_fetch_and_add(sum, 1);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("sum %ld\n", *sum);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, found = build(folder, folder / "model.c", "-lrt"), []
    for rank in 0, 1:
        name = f"/{folder.name}-{rank}"
        cleanups.append(lambda name=name: Path("/dev/shm" + name).unlink(missing_ok=True))
        job = Job(fresh(folder, str(rank)), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program, name)
        job.until("the mappings", lambda job=job: "shared" in job.stdout)
        os.kill(job.where(rank)["pid"], signal.SIGKILL)
        (job.cwd / "end").touch()
        found.append((job.wait(), job.stdout, "has shared with another rank" in job.stderr))
    return found == [(1, "shared\n", True)] * 2, f"the codes, stdout, and whether the cause is named: {found}"


main(test)
