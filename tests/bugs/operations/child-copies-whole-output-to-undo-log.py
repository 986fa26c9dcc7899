#!/usr/bin/env python3
# Bug A43. Expected to fail.
"""The bug: with --archive, `popen("true")` copies all of an output that its rank writes by `pwrite` into the undo log, at each set."""
import subprocess

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int file = open("field", O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    ftruncate(file, 256 << 20), pwrite(file, "x", 1, 0);
    await("go");
    if (argv[1]) pclose(popen("true", "r"));
    pwrite(file, "y", 1, 1), fsync(file), say("done");
    await("end");
}
'''


def scenario(desk):
    job = desk.start("run", "--archive", desk.root / "archive", "--checkpoint-every", "1s", "-n", 1,
                     desk.build("model", SOURCE), *["child"] * (not CONTROL))
    job.until_archived()
    (desk.work / "go").touch()
    job.until_printed("done")
    used = int(subprocess.check_output(["du", "-sm", desk.work]).split()[0])
    return used < 100, f"the job has written 2 bytes, and its directory takes {used} MiB"


main(scenario)
