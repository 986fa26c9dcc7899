#!/usr/bin/env python3
# Bug A103.
"""A file of O_TMPFILE gets its name by `linkat` once it is whole, also after `restart` (P45, P1). --control does not restart.
With "elsewhere" it lies on another file system than the job's directory."""
import atexit
import shutil
import sys
import tempfile
from pathlib import Path

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char name[64];
    int file = rank ? -1 : open(argv[1] ? argv[1] : ".", O_TMPFILE | O_WRONLY, 0644);
    if (!rank) write(file, "result\n", 7);
    say(file < 0 ? "unsupported" : "written");
    await("end");
    if (argv[1]) chdir(argv[1]);
    sprintf(name, "/proc/self/fd/%d", file);
    if (!rank && linkat(AT_FDCWD, name, AT_FDCWD, "out", AT_SYMLINK_FOLLOW)) perror("linkat");
}
'''


def scenario(desk):
    archive = desk.root / "archive"
    elsewhere = [tempfile.mkdtemp(dir="/dev/shm")] if "elsewhere" in sys.argv else []
    for folder in elsewhere:
        atexit.register(shutil.rmtree, folder)
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s", desk.build("model", SOURCE), *elsewhere)
    job.until_printed("written")
    job.until_archived(2)
    if not CONTROL:
        job.stop()
        job = desk.start("restart", archive)
    (desk.work / "end").touch()
    if job.wait() != 0:
        raise Missed(f"code {job.code()}: {job.said()}")
    out = Path(desk.work, *elsewhere, "out")
    return out.exists() and out.read_text() == "result\n", f"code 0, out exists: {out.exists()}; {job.said(3)}"


main(scenario)
