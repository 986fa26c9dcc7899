#!/usr/bin/env python3
# Bug A181.
"""`restart` undoes a command's changes, or needs --force (P82, P45). The command starts background work after set 1, which appends to a
file once set 2 has begun. Set 2 is damaged; or with `--unfinished`, it cannot be uploaded, and so never counts."""
import sys

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!rank) system("(until test -e due; do sleep 0.05; done; echo day 1 >>summary; touch done) &");
    say("started"), await("done"), say("done"), await("end");
}
'''


def scenario(desk):
    archive, is_unfinished = desk.root / "archive", "--unfinished" in sys.argv
    job = desk.start("run", "-n", 2, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "6s", desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"))
    if is_unfinished:
        (archive / "generation-2").touch()
    if CONTROL:
        (desk.work / "due").touch()
    (desk.work / "go").touch()
    job.until_printed("done" if CONTROL else "started")
    if len(job.events("archived")) > 1:
        raise Missed("the second set came too early")
    job.until("set 2", lambda: "is delayed" in job.said(99) if is_unfinished else len(job.events("archived")) > 1)
    (desk.work / "due").touch()
    job.until_printed("done")
    job.stop()
    for checkpoint in archive.glob("generation-[2-9]/rank-0-*"):
        checkpoint.write_bytes(b"damaged")
    (desk.work / "end").touch()
    job = desk.start("restart", archive)
    code, summary = job.wait(), (desk.work / "summary").read_text()
    return code != 0 or summary == "day 1\n", f"code {code}, and the summary has {summary!r}"


main(scenario)
