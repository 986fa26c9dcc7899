#!/usr/bin/env python3
# Bug L550.
"""Stdin was a socket, or a pipe that was still empty, when the launcher left. An `attach` with an empty pipe must leave the job
waiting, and one with the input must finish it."""
import os
import signal
import socket

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { long value = 0; say("ready"), await(argv[1]), scanf("%ld", &value), printf("read %ld\n", value); }
'''


def scenario(desk):
    def attach(text):
        reader, writer = os.pipe()
        os.write(writer, text), os.close(writer)
        job = desk.start("attach", pool, stdin=reader)
        return job.wait(), job.text()

    pool, model, (ours, theirs), seen = desk.found(), desk.build("model", SOURCE), socket.socketpair(), []
    ours.send(b"7\n")
    for name, stdin, wrong in ("pipe", os.pipe()[0], b""), ("socket", theirs, b"8\n"):
        job = desk.start("run", pool, "-n", 1, model, name, stdin=stdin)
        job.until_printed("ready")
        job.stop(signal.SIGTERM)
        (desk.work / name).touch()
        seen += attach(wrong), attach(b"7\n")
    return seen == [(75, ""), (0, "read 7\n")] * 2, seen


main(scenario)
