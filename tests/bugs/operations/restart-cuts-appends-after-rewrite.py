#!/usr/bin/env python3
# Bug L40.
"""A rank appends to a log, a command rewrites it, and another program appends. `restart` must not take that line away and end
with 0. Without that program it must end with 0."""
from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    FILE *log = fopen("log", "a");
    fputs("rank\n", log), fclose(log), system("echo command > log");
    say("written"), await("end");
}
'''


def scenario(desk):
    model, log, codes = desk.build("model", SOURCE), desk.work / "log", []
    for number, theirs in enumerate(["", "theirs\n"]):
        archive = desk.root / f"archive{number}"
        log.write_text("old\n")
        job = desk.start("run", "-n", 1, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", model)
        job.until("a set", lambda job=job: job.events("archived"))
        (desk.work / "go").touch()
        job.until_printed("written")
        with open(log, "a") as file:
            file.write(theirs)
        job.stop()
        (desk.work / "end").touch()
        again = desk.start("restart", archive)
        codes.append(again.wait())
        (desk.work / "go").unlink(), (desk.work / "end").unlink()
    return codes == [0, 1] and f"took out of {log}" in again.said(), f"the codes are {codes}: {again.said(1)}"


main(scenario)
