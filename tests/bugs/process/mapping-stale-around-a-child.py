#!/usr/bin/env -S python3 -B
# Bug V1.
"""A mapping must follow another rank's writes beside a child and after it: if it is one of two, has been moved by mremap, or its
file has left its name. Each machine stands for another computer, with a mount that caches pages as NFS does."""
import os
import shutil
import sys
import uuid

from harness import Job, Pool, fresh, main
from short_models import model

BEFORE = r"""
#include <sys/mman.h>
void *mremap(void *, size_t, size_t, int, ...);
char *map(size_t length) { return mmap(0, length, PROT_READ, MAP_SHARED, open("state", O_RDONLY), 0); }
"""
BODY = r"""
int file = open("state", O_RDWR), ends[2], stale = 0;
char *header = strcmp(argv[1], "two") ? 0 : map(100), *all = map(4000), byte;
if (!rank && !pipe(ends) && !fork()) close(ends[1]), _exit(read(ends[0], &byte, 1));
barrier();
if (!rank && !strcmp(argv[1], "rename")) rename("state", "other");
if (!rank && !strcmp(argv[1], "unlink")) unlink("state");
if (!rank && !strcmp(argv[1], "mremap")) all = mremap(all, 4096, 65536, 1);
for (char step = 1; step < 9; step++) {
    if (!rank && step == 4) close(ends[1]), wait(0);
    barrier();
    if (rank == step % 2) pwrite(file, &step, 1, 50), pwrite(file, &step, 1, 2000);
    barrier();
    stale += ((volatile char *)all)[2000] != step || header && ((volatile char *)header)[50] != step;
}
printf("%d\n", stale);
"""


def test(folder):
    program, disk, found = model(folder, BODY, BEFORE), fresh(folder, "disk"), {}

    def own_computer(index):
        (boot := folder / f"boot{index}").write_text(f"{uuid.uuid4()}\n")
        return f"mount --bind {boot} /proc/sys/kernel/random/boot_id && bindfs {disk} {disk}"

    for name, pool in ("local", None), ("remote", Pool(folder, 3, 1, own_computer, own_pids=True)):
        for way in "two", "mremap", "rename", "unlink":
            (cwd := fresh(disk, f"{name}-{way}")).joinpath("state").write_bytes(bytes(4000))
            job = Job(cwd, "-n", 2, program, way, pool=pool)
            found[cwd.name] = job.wait(), job.stdout.split()
    wrong = {case: result for case, result in found.items() if result != (0, ["0", "0"])}
    return not wrong, f"the cases with another code than 0, or stale steps, are {wrong}"


if os.geteuid() or not shutil.which("bindfs"):
    print("skipped: this needs root and bindfs")
    sys.exit(77)
main(test)
