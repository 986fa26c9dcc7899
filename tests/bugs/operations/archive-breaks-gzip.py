#!/usr/bin/env python3
# Bug A9.
"""A job gives a finished file its name by `link` and `unlink`, and has `gzip` pack it. No fault happens. With --archive the
files must be the same as without (P1, P23).

--control leaves --archive out.
"""
from desk import CONTROL, PRELUDE, Missed, main, note

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank) put("field.part", 42);
    say("written");
    await("begin");
    if (!rank) link("field.part", "field"), unlink("field.part"), system("stat -c %h field > links; gzip -n field");
}
'''


def scenario(desk):
    archive = [] if CONTROL else ["--archive", desk.root / "archive", "--archive-every", "1s"]
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", *archive, desk.build("model", SOURCE))
    job.until_printed("written")
    if archive:
        job.until_archived(2)
    (desk.work / "begin").touch()
    if job.wait(90) != 0:
        raise Missed(f"the job gave {job.code()}: {job.said()}")
    note(job.said())
    saw = sorted(it.name for it in desk.work.glob("field*")), (desk.work / "links").read_text().strip()
    return saw == (["field.gz"], "1"), f"code 0, with the files {saw[0]} and a link count of {saw[1]}"


main(scenario)
