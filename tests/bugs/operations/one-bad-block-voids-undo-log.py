#!/usr/bin/env python3
# Bug A184.
"""The undo log repairs one bad block in each file (P116). One bit flips at the start of the newest log's `length`; `--control` takes `log`.
With `--shortened` the copy in `length` goes on with old records, as a rollback leaves it."""
import sys

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { await("go"); if (!rank) put("count", get("count") + 1); say("done"), await("end"); }'


def scenario(desk):
    archive = desk.root / "archive"
    job = desk.start("run", "-n", 2, "--checkpoint-every", "300ms", "--archive", archive, desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until_printed("done")
    job.stop()
    file = max(desk.work.glob(".holdfast-undo-*/*/" + ("log" if CONTROL else "length")))
    old = file.read_bytes()
    file.write_bytes(bytes([old[0] ^ 1]) + old[1:] + (old[12:] if "--shortened" in sys.argv else b""))
    (desk.work / "end").touch()
    job = desk.start("restart", archive)
    return job.wait() == 0 and (desk.work / "count").read_text() == "1\n", f"code {job.code()}: {job.said(1)}"


main(scenario)
