#!/usr/bin/env python3
# Bug O161. Expected to fail.
"""Sets fail one after another, while the job rewrites a file. The undo folder must not keep a copy of that file for each."""
from desk import PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { for (long step = 0;; step++) put("state", step), usleep(50000), MPI_Barrier(MPI_COMM_WORLD); }'


def scenario(desk):
    archive = desk.root / "archive"
    job = desk.start("run", "-n", 1, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "100ms", desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"), 120)
    # No index can be written where a folder has its name.
    for number in range(len(job.events("archived")) + 3, 100):
        (archive / f"generation-{number}/index").mkdir(parents=True, exist_ok=True)
    job.until("six failures", lambda: job.said(99).count("was not archived") >= 6, 120)
    copies = [it for it in desk.work.glob(".holdfast-undo-*/*/data") if it.stat().st_size]
    return len(copies) <= 4, f"{len(copies)} logs have a copy"


main(scenario)
