#!/usr/bin/env python3
# Bug Y6.
"""While a job waits for its next generation, its archive's place is given to another job. That one's set must stay the only one."""
from desk import PRELUDE, main


def is_newest(mark):
    try:
        return all(mark.stat().st_mtime_ns >= it.stat().st_mtime_ns for it in mark.parent.glob("generation-*"))
    except FileNotFoundError:
        return False


def scenario(desk):
    archive, other = desk.root / "archive", desk.root / "other"
    model = desk.build("model", PRELUDE + 'static void model(char **argv) { await("go"); }')
    new = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", other, model)
    new.until("a set", lambda: new.events("archived"), 120)
    new.stop()
    old = desk.start("run", "-n", 1, "--checkpoint-every", "3s", "--archive", archive, "--archive-every", "100ms", "--archive-keep", 1, model)
    old.until("a set", lambda: old.events("archived"), 120)
    # It writes its mark again before each wait.
    old.until("the wait", lambda: is_newest(archive / "job"), 120)
    before = {it.relative_to(other) for it in other.glob("generation-*/*")}
    archive.rename(desk.root / "deleted")
    other.rename(archive)
    sets = len(old.events("archived"))
    old.until("its next turn", lambda: "another job's" in old.said(99) or len(old.events("archived")) > sets + 1, 120)
    old.stop()
    after = {it.relative_to(archive) for it in archive.glob("generation-*/*")}
    return before <= after and all(it.name != "index" for it in after - before), f"the place had {before}, and has {after}"


main(scenario)
