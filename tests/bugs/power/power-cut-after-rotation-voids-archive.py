#!/usr/bin/env -S python3 -B
# Bug A15.
# Needs idle cores, since the first set and the cut must both come within a job of 8 s.
"""A job compresses its history file after a set is archived. Then the launcher's computer loses power. `restart` must finish it.

With --control the disk is synced just before the cut."""
import gzip
import sys
import time

import powercut as pc


def test(lab):
    program, archive = lab.compile("rotate.f90"), lab.folder / "archive"
    disk = lab.job_on(lab.disk("work", owner=lab.desk))
    job = lab.run("--archive", archive, "-n", 1, program, pool=False)
    lab.wait_event("archived")
    pc.wait_for("the new history", lambda: b"101" in pc.read(lab.job / "history"))
    time.sleep(0.5)
    if job.wait(0) is not None:
        raise pc.CannotRun("the job ended before the cut")
    if "--control" in sys.argv:
        disk.sync()
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False)
    if (code := restart.wait(70)) is None:
        raise pc.CannotRun("the restart took too long")
    if code:
        forced = lab.launch("restart", "--force", archive, pool=False).wait(60)
        return False, f"`restart` gives {code}, and {forced} with --force: {restart.last_words()}"
    steps = (gzip.decompress(pc.read(lab.job / "history.gz")) + pc.read(lab.job / "history")).split()
    return steps == [b"%d" % step for step in range(1, 161)], f"the restarted job has left {len(steps)} of 160 steps"


pc.main(test)
