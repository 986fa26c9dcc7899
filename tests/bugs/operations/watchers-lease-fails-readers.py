#!/usr/bin/env python3
# Bug A143.
"""Rank 0's commands open an input for update, as Fortran does, and change nothing. Rank 1's `gzip -c` must be able to read it
meanwhile (P1, P23). --control has no archive. With "append" they open it to append."""
import sys

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!rank) {
        for (int step = 0; step < 400; step++) system("read value <> input");
        put("done", 1);
    } else system("set -- $(yes input | head -n 200); until [ -e done ]; do gzip -c $@; done 2>&1 > /dev/null");
}
'''
if "append" in sys.argv:
    SOURCE = SOURCE.replace("read value <> input", ": >> input")


def scenario(desk):
    (desk.work / "input").write_text("1\n")
    archive = () if CONTROL else ("--checkpoint-every", "1s", "--archive", desk.root / "archive")
    job = desk.start("run", "-n", 2, *archive, desk.build("model", SOURCE))
    if not CONTROL:
        job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    if job.wait(300) != 0:
        raise Missed(job.said())
    errors = job.text().splitlines()
    return not errors, f"code 0, {len(errors)} failed reads {errors[:1]}"


main(scenario)
