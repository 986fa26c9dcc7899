#!/usr/bin/env python3
# Bug A10.
"""Of the jobs that are launched together with one --archive, all but one must be refused. So must a job whose archive has a
file of the user's under the name of its mark."""
from desk import PRELUDE, main


def scenario(desk):
    pool, model = desk.found(), desk.build("model", PRELUDE + "static void model(char **argv) {}")
    for attempt in range(6):
        jobs = [desk.start("run", pool, "-n", 1, "--archive", desk.root / f"archive{attempt}", model) for _ in range(4)]
        if (codes := [job.wait() for job in jobs]).count(1) != 3 or 0 not in codes:
            return False, f"four jobs with one archive gave {codes}"
    (theirs := desk.root / "job").write_bytes(b"\xff a program")
    code = desk.start("run", pool, "-n", 1, "--archive", desk.root, model).wait()
    return (code, theirs.read_bytes()) == (1, b"\xff a program"), f"code {code}, and the user's file has {theirs.read_bytes()}"


main(scenario)
