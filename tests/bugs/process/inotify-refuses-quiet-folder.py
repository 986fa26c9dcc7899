#!/usr/bin/env -S python3 -B
# Bug V62.
"""On another computer a rank may watch a writable folder, and hears its child there. Once the watch is gone the job may write there.
Before that, the first change by a rank or a command must stop the job."""
import os
import shutil
import sys
import uuid

from harness import Job, Pool, fresh, main
from short_models import model

BODY = r"""
char event[256];
int queue = inotify_init1(IN_NONBLOCK), watch = inotify_add_watch(queue, "inbox", IN_CREATE);
if (watch < 0) return 2;
put("result", "beside it");
if (!strcmp(argv[1], "rank")) put("inbox/first", "");
else if (!strcmp(argv[1], "command")) system("touch inbox/first");
else if (!fork()) _exit(creat("inbox/first", 0644));
wait(0);
puts(read(queue, event, sizeof event) > 0 ? "told" : "deaf"), fflush(stdout);
if (!strcmp(argv[1], "closed")) close(queue);
else inotify_rm_watch(queue, watch);
put("inbox/second", "");
"""


def test(folder):
    program, disk, wrong = model(folder, BODY, "#include <sys/inotify.h>"), fresh(folder, "disk"), []
    (folder / "boot").write_text(f"{uuid.uuid4()}\n")
    pool = Pool(folder, 1, 1, lambda _: f"mount --bind {folder}/boot /proc/sys/kernel/random/boot_id && bindfs {disk} {disk}")
    for way in "closed", "removed", "rank", "command":
        fresh(cwd := fresh(disk, way), "inbox")
        job = Job(cwd, "-n", 1, program, way, pool=pool)
        found = job.wait(), job.stdout
        is_named = way in ("rank", "command") and found == (1, "") and "has missed an event" in job.stderr
        if found != (0, "told\n") and not is_named:
            wrong.append(f"{way}: {found}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each event was heard, or the job has stopped"


if os.geteuid() or not shutil.which("bindfs"):
    print("skipped: this needs root and bindfs")
    sys.exit(77)
main(test)
