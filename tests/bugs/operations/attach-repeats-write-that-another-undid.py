#!/usr/bin/env python3
# Bug V120.
"""A rank sets a flag in a file, another program resets it, and the launcher is killed at once. `attach` must not set it again. It is a race."""
import os
import signal
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    static char bulk[3 << 20];
    int flag = open("flag", O_RDWR), other = open("bulk", O_RDWR | O_CREAT, 0644);
    pwrite(other, bulk, sizeof bulk, 0), pwrite(flag, "1", 1, 0), pwrite(other, bulk, sizeof bulk, 0);
    await("end");
}
'''


def scenario(desk):
    pool, model, flag = desk.found(), desk.build("model", SOURCE), os.open(desk.work / "flag", os.O_RDWR | os.O_CREAT)
    os.pwrite(flag, b"0", 0)
    for number in range(1, 6):
        job, deadline = desk.start("run", pool, "-n", 1, model), time.time() + 60
        while os.pread(flag, 1, 0) != b"1" and time.time() < deadline:
            pass
        job.stop(signal.SIGKILL)
        os.pwrite(flag, b"0", 0), (desk.work / "end").touch()
        if desk.start("attach", pool, number).wait() == 0 and os.pread(flag, 1, 0) != b"0":
            return False, "code 0, and the flag is set again"
        (desk.work / "end").unlink()
    return True, "the flag stays reset"


main(scenario)
