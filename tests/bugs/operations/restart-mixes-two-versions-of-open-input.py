#!/usr/bin/env python3
# Bug A18.
"""A rank has an input open. After the last set, a new version takes its name by a rename. After `restart` the rank must
read on in the old one, or `restart` must refuse (P45, P1). --control replaces it too, but does not restart."""
from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char first = 0, last = 0;
    int fd = rank ? -1 : open("forcing", O_RDONLY);
    if (!rank) read(fd, &first, 1);
    say("ready"); await("go");
    if (!rank) pread(fd, &last, 1, (8 << 20) - 1), printf("read %c%c\n", first, last);
}
'''


def scenario(desk):
    pool, archive = desk.found(), desk.root / "archive"
    desk.deliver("forcing", "A" * (8 << 20), None)
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "500ms", "--archive-every", "500ms", "--archive", archive, desk.build("model", SOURCE))
    job.until_printed("ready")
    job.until_archived(2)
    if not CONTROL:
        job.stop()
    desk.deliver("forcing", "B" * (8 << 20))
    if not CONTROL:
        job = desk.start("restart", pool, archive)
    (desk.work / "go").touch()
    if job.wait(30) is None:
        raise Missed(job.said())
    return job.code() == 1 and "forcing" in job.said() or "read AA" in job.text(), f"code {job.code()}, {job.text()!r}; {job.said()}"


main(scenario)
