#!/usr/bin/env python3
# Bug A12. Expected to fail.
"""A child removes its rank's open file, and the launcher is killed at once. `attach` must go on (P40). It is a race.
With "ended" the rank has collected the child by then."""
import signal
import sys
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char last[9] = "nothing";
    int file = open("input", O_RDONLY);
    if (!fork()) unlink("input"), sleep(atoi(argv[1])), _exit(0);
    wait(NULL), unlink("child"), await("end");
    pread(file, last, 8, 8 << 20), say(last);
}
'''


def scenario(desk):
    pool, model, has_ended = desk.found(), desk.build("model", SOURCE), "ended" in sys.argv
    for number in range(1, 4):
        (desk.work / "input").write_bytes(bytes(8 << 20) + b"the rest"), (desk.work / "child").touch()
        job, deadline = desk.start("run", pool, "-n", 1, model, 0 if has_ended else 1), time.time() + 60
        while (desk.work / ("child" if has_ended else "input")).exists() and time.time() < deadline:
            time.sleep(0.001)
        job.stop(signal.SIGKILL)
        (desk.work / "end").touch()
        job = desk.start("attach", pool, number)
        if job.wait() != 0 or job.text() != "the rest\n":
            return False, f"attach gives {job.code()} and {job.text()!r}: {job.said(1)}"
        (desk.work / "end").unlink()
    return True, "each attach has read the rest"


main(scenario)
