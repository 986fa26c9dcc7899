#!/usr/bin/env -S python3 -B
# Bug I143.
"""The reader of a removed table is not saved while its maker can store to it. Then it is, and outlives two kills."""
from pathlib import Path

from harness import HERE, Job, build, cleanups, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include "steps.h"
int main(int count, char **words) {
    int rank, is_segment = !strcmp(words[1], "segment");
    char *table, *name = strrchr(words[2], '/');
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 1; turn >= 0; turn--, MPI_Barrier(MPI_COMM_WORLD)) {
        if (rank != turn) continue;
        int flags = rank ? O_RDWR | O_CREAT : O_RDONLY, file = is_segment ? shm_open(name, flags, 0600) : open(words[2], flags, 0600);
        if (rank && ftruncate(file, 12288)) return 1;
        table = mmap(0, 8192, PROT_READ | PROT_WRITE * rank, MAP_SHARED, file, 4096), close(file);
    }
    if (rank) table[0] = 1, mprotect(table, 8192, PROT_READ), is_segment ? shm_unlink(name) : unlink(words[2]);
    hold();
    if (rank) mprotect(table, 8192, PROT_WRITE), table[8191] = 2, munmap(table, 8192);
    else close(creat("hold", 0600));
    hold();
    if (!rank) printf("%d%d\n", table[0], table[8191]);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, found = build(folder, folder / "model.c", f"-I{HERE}", "-lrt"), []
    for way in "segment", "file":
        table = Path("/dev/shm", folder.name + way)
        cleanups.append(lambda table=table: table.unlink(missing_ok=True))
        found.append(outcome(fresh(folder, way) / "hold", program, way, table))
    return found == [(0, "12")] * 2, f"the codes and the tables: {found}"


def outcome(hold, *command):
    hold.touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", *command)
    job.until("a refusal", lambda: "holding" in job.stdout and "rank 0: cannot be checkpointed" in job.stderr)
    hold.unlink()
    job.until("the last store", lambda: job.stdout.count("holding") == 2)
    for _ in range(2):
        before = [len(job.events("saved", rank=rank)) for rank in (0, 1)]
        saves = lambda rank, before=before: len(job.events("saved", rank=rank)) - before[rank]
        job.until("checkpoints", lambda saves=saves: saves(0) > 1 or saves(1) > 5, 90)
        if saves(0) < 2:
            return "the reader is not saved"
        job.kill_rank(0)
    hold.unlink()
    return job.wait(), job.stdout.split()[-1]


main(test)
