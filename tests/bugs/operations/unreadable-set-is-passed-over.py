#!/usr/bin/env python3
# Bug Y5.
"""A read of the newest set fails. That says nothing against it, so `restart` must change nothing, and take that set once it can."""
from desk import PRELUDE, main


def scenario(desk):
    archive, model = desk.root / "archive", desk.build("model", PRELUDE + 'static void model(char **argv) { await("go"); }')
    job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s", model)
    job.until("two sets", lambda: len(job.events("archived")) >= 2, 120)
    job.stop()
    newest = max(int(index.parent.name.split("-")[1]) for index in archive.glob("generation-*/index"))
    # A folder in a file's place cannot be read.
    index = archive / f"generation-{newest}/index"
    index.rename(desk.root / "index")
    index.mkdir()
    (desk.work / "go").touch()
    job = desk.start("restart", archive)
    if job.wait(120) != 1 or "Nothing has changed" not in job.said():
        return False, f"the first restart has ended with {job.code()}: {job.said(99)}"
    index.rmdir()
    (desk.root / "index").rename(index)
    job = desk.start("restart", archive)
    return job.wait(120) == 0 and f"restarting from generation {newest} " in job.said(99), f"code {job.code()}: {job.said(99)}"


main(scenario)
