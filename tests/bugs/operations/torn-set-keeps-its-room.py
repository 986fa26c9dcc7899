#!/usr/bin/env python3
# Bug Q13.
"""A launcher is killed before it has written a set's index. That set must go although no later one succeeds, which may need its room."""
import signal

from desk import PRELUDE, main, within


def scenario(desk):
    pool, archive = desk.found(), desk.root / "archive"
    model = desk.build("model", PRELUDE + 'static void model(char **argv) { await("go"); }')
    job = desk.start("run", pool, "-n", 1, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s", model)
    job.until("two sets", lambda: len(job.events("archived")) >= 2, 120)
    job.stop(signal.SIGKILL)
    *_, whole, torn = sorted(archive.glob("generation-*/index"), key=lambda it: int(it.parent.name.split("-")[1]))
    torn.unlink()
    # No set can be written where a file has its name.
    for number in range(1, 100):
        if not (name := archive / f"generation-{number}").exists():
            name.touch()
    job = desk.start("attach", pool)
    is_gone = within(90, lambda: not torn.parent.exists())
    return is_gone and whole.exists(), f"the torn set is gone: {is_gone}; the whole one stays: {whole.exists()}; {job.said()}"


main(scenario)
