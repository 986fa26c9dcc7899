#!/usr/bin/env python3
# Bug L40.
"""Nothing shows for certain who has appended beside a command. So after `restart` the job must not end with 0 unless each line that
was cut has come back, in any order."""
from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    system("cat lines >> log");
    say("written"), await("end");
}
'''


def scenario(desk):
    model, log, lines, codes = desk.build("model", SOURCE), desk.work / "log", desk.work / "lines", []
    for number, again in enumerate(["b\na\nb\n", "a\nb\nc\n"]):
        archive = desk.root / f"archive{number}"
        log.write_text("old\n"), lines.write_text("a\nb\nb\n")
        job = desk.start("run", "-n", 1, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", model)
        job.until("a set", lambda job=job: job.events("archived"))
        (desk.work / "go").touch()
        job.until_printed("written")
        job.stop()
        (desk.work / "end").touch(), lines.write_text(again)
        job = desk.start("restart", archive)
        codes.append(job.wait())
        if log.read_text() != "old\n" + again:
            return False, f"the log has {log.read_text()!r}: {job.said(3)}"
        (desk.work / "go").unlink(), (desk.work / "end").unlink()
    return codes == [0, 1] and f"took out of {log}" in job.said(), f"the codes are {codes}: {job.said(1)}"


main(scenario)
