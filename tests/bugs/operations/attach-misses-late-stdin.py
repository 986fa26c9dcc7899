#!/usr/bin/env python3
# Bug L550.
"""Stdin is a pipe whose bytes come after the job's last file request. An `attach` with other bytes must leave the job waiting."""
import os
import signal
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + r"""
static void model(char **argv) { long value = 0; say("ready"), sleep(6), scanf("%ld", &value), printf("read %ld\n", value); }
"""


def scenario(desk):
    pool, (reader, writer), seen = desk.found(), os.pipe(), []
    job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE), stdin=reader)
    job.until_printed("ready")
    time.sleep(1), os.write(writer, b"7\n"), time.sleep(1)
    job.stop(signal.SIGTERM)
    for text in b"8\n", b"7\n":
        reader, writer = os.pipe()
        os.write(writer, text), os.close(writer)
        job = desk.start("attach", pool, stdin=reader)
        seen.append((job.wait(), job.text()))
    return seen == [(75, ""), (0, "read 7\n")], seen


main(scenario)
