#!/usr/bin/env -S python3 -B
# Bug I4.
"""A replay must not add to a sum in shared memory for a second time."""
from pathlib import Path

from harness import HERE, Job, build, cleanups, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <sys/mman.h>
#include "steps.h"
int main(int count, char **words) {
    MPI_Init(0, 0);
    int file = shm_open(words[1], O_RDWR | O_CREAT, 0600);
    long *sum = ftruncate(file, 8) ? NULL : mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    __sync_fetch_and_add(sum, 1);
    hold();
    printf("%ld\n", *sum);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program = build(folder, folder / "model.c", f"-I{HERE}", "-lrt")
    cleanups.append(lambda: Path("/dev/shm", folder.name).unlink(missing_ok=True))
    (hold := fresh(folder, "job") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, program, f"/{folder.name}")
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(), job.stdout.split()[1:]
    is_stopped = found == (1, []) and f"cannot replay, since /dev/shm/{folder.name}" in job.stderr
    return found == (0, ["2", "2"]) or is_stopped, f"the code and the sums: {found}"


main(test)
