#!/usr/bin/env -S python3 -B
# Bug I121.
"""On glibc 2.28, `sem_open` must find /dev/shm."""
from subprocess import run

from harness import HERE, HOLDFAST, Job, fresh, main
from other_glibc import before_2_30


def test(folder):
    run([HOLDFAST.parent / "mpicc", "-o", folder / "model", HERE / "opens_semaphore.c", "-pthread", *before_2_30()], check=True)
    job = Job(fresh(folder, "job"), "-n", 1, folder / "model", 1)
    return job.wait() == 0, f"code {job.wait(0)}. {job.last_words()}"


main(test)
