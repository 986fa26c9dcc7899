#!/usr/bin/env -S python3 -B
# Bug T11.
"""The segment that LLVM's OpenMP makes for itself gets no warning, for which `check` would call its program unsafe. Any other does."""
import secrets

from harness import Job, build, fresh, main

SOURCE = """
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
int main(int count, char **words) {
    MPI_Init(&count, &words);
    return shm_open(words[1], O_CREAT | O_EXCL | O_RDWR, 0600) < 0 || shm_unlink(words[1]) || MPI_Finalize();
}
"""


def test(folder):
    (folder / "segment.c").write_text(SOURCE)
    program, names = build(folder, folder / "segment.c", "-lrt"), ("__KMP_REGISTERED_LIB_", "other")
    jobs = [Job(fresh(folder, name), "-n", 1, program, f"/{name}{secrets.token_hex(6)}") for name in names]
    found = [(job.wait(), "shared memory" in job.stderr) for job in jobs]
    return found == [(0, False), (0, True)], f"the codes, and whether they warn: {found}"


main(test)
