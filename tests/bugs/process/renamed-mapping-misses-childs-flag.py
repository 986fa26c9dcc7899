#!/usr/bin/env -S python3 -B
# Bug V1.
"""A child writes a mapped file that has left its name. If it says so by shared memory, the rank must see that, or stop.
By a pipe it must see that. The machine stands for another computer, with a mount that caches pages by their files' names."""
import os
import shutil
import sys
import uuid

from harness import Job, Pool, fresh, main
from short_models import model

BEFORE = r"""
#include <sys/mman.h>
#define IS(at, word) !strcmp(argv[at], word)
"""
BODY = r"""
int file = open("state", O_RDWR | O_CLOEXEC), down[2], up[2];
volatile char *mapped = IS(1, "late") ? 0 : mmap(0, 2, PROT_READ, MAP_SHARED, file, 0);
volatile char *flag = IS(2, "pipe") ? 0 : mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
char byte = 1;
pipe(down), pipe(up);
if (!fork()) {
    int own = IS(1, "reopened") || IS(2, "idle") ? -1 : open("state", O_WRONLY);
    write(up[1], &byte, 1), read(down[0], &byte, 1);
    if (!IS(2, "idle")) pwrite(own < 0 ? open("other", O_WRONLY) : own, "1", 1, 0);
    if (flag) *flag = 1;
    else write(up[1], &byte, 1);
    _exit(read(down[0], &byte, 1));
}
read(up[0], &byte, 1);
if (IS(1, "removed") || IS(1, "late")) unlink("state");
else rename("state", "other");
if (!mapped) mapped = mmap(0, 2, PROT_READ, MAP_SHARED, file, 0);
if (IS(1, "held") || IS(1, "removed")) pwrite(file, "x", 1, 1);
byte = *mapped, write(down[1], &byte, 1);
if (!flag) read(up[0], &byte, 1);
while (flag && !*flag) usleep(1000);
byte = *mapped, write(down[1], &byte, 1), wait(0);
printf("%c\n", byte);
"""
CASES = [(way, "flag") for way in ("reopened", "held", "removed", "late")] + [("reopened", "pipe"), ("held", "pipe"), ("reopened", "idle")]


def test(folder):
    program, disk, wrong = model(folder, BODY, BEFORE), fresh(folder, "disk"), []
    (folder / "boot").write_text(f"{uuid.uuid4()}\n")
    pool = Pool(folder, 1, 1, lambda _: f"mount --bind {folder}/boot /proc/sys/kernel/random/boot_id && bindfs {disk} {disk}")
    for way, report in CASES:
        (cwd := fresh(disk, f"{way}-{report}")).joinpath("state").write_text("00")
        job = Job(cwd, "-n", 1, program, way, report, pool=pool)
        found = job.wait(), job.stdout
        is_named = report == "flag" and found == (1, "") and "cannot show such a write at once" in job.stderr
        if found != (0, "0\n" if report == "idle" else "1\n") and not is_named:
            wrong.append(f"{way}, {report}: {found}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each write was seen, or the job has stopped"


if os.geteuid() or not shutil.which("bindfs"):
    print("skipped: this needs root and bindfs")
    sys.exit(77)
main(test)
