#!/usr/bin/env -S python3 -B
# Bug I73.
"""Named semaphores that nobody else opens must not keep their rank from being saved."""
from harness import Job, build, fresh, main

SOURCE = """
#include <fcntl.h>
#include <mpi.h>
#include <semaphore.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(&count, &words);
    for (int at = 1; at < count; at++) if (sem_open(words[at], O_CREAT | O_EXCL, 0600, 1) == SEM_FAILED) return 9;
    close(creat("ready", 0600));
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    while (--count) sem_unlink(words[count]);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, names = build(folder, folder / "model.c", "-pthread"), [f"/{folder.name}-{index}" for index in range(20)]
    job = Job(fresh(folder, "job"), "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", program, *names)
    job.until("the semaphores", (job.cwd / "ready").exists)
    saves = len(job.events("saved"))
    job.until("two checkpoints", lambda: len(job.events("saved")) > saves + 1 or "cannot be" in job.stderr)
    (job.cwd / "end").touch()
    found = job.wait(), "cannot be" in job.stderr
    return found == (0, False), f"the code, and whether a checkpoint was refused: {found}"


main(test)
