#!/usr/bin/env python3
# Bug Q15.
"""An old set cannot be deleted. The user must be told, and later sets must still go."""
from desk import PRELUDE, main


def scenario(desk):
    archive, model = desk.root / "archive", desk.build("model", PRELUDE + 'static void model(char **argv) { await("go"); }')
    job = desk.start("run", "-n", 1, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "100ms", model)
    job.until("a set", lambda: job.events("archived"), 120)
    # A folder cannot be unlinked.
    (archive / "generation-0/rank-0-ff").mkdir(parents=True)
    sets = len(job.events("archived"))
    job.until("four more sets", lambda: len(job.events("archived")) >= sets + 4, 120)
    told = [it["message"] for it in job.events("warning") if "cannot be deleted" in it["message"]]
    first = archive / f"generation-{job.events('archived')[0]['generation']}"
    return len(told) == 1 and not first.exists(), f"the user was told {told}, and the first set is left: {first.exists()}"


main(scenario)
